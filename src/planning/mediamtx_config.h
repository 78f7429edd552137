#pragma once

#include "planning/plan.h"

namespace ridgeline {

struct MediaMtxPasswords {
  std::string reader;
  // Local users see it in ffmpeg's arguments, so it is valid from loopback only.
  std::string publisher;
};

// Returns a mediamtx.yml that serves each camera on demand, on loopback, to the user "ridgeline". Its
// commands read endpoints.json in the working directory, and gateways.pem if `has_certificates`.
std::string format_mediamtx_config(const Plan& plan, const MediaMtxPasswords& passwords, bool has_certificates);

// resume.sh, which the configuration runs.
extern const char* const kMediaMtxResumeScript;

}  // namespace ridgeline
