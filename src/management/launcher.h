// Chooses the program of a start. The installed program does that before it runs anything of a release, so no release
// can prevent its own revert.
#pragma once

#include <functional>

#include "management/release_image.h"
#include "management/trial_slots.h"

namespace ridgeline {

// In a node's management directory. A slot of the first holds a ReleaseManifest.
inline constexpr const char* kReleaseSlotsFileName = "release-slots";
inline constexpr const char* kFilesSlotsFileName = "files-slots";

struct ReleaseProgram {
  std::uint64_t serial = 0;
  Bytes bytes;
  // Limits the time until the program's first poll. A confirmed release can hang at a later start too.
  Duration revert_timeout{};
};

// Counts a start, and calls `run_program` with the release on trial, and then with the confirmed one. It returns an
// error if it cannot run that program. Returns false if the installed program must run.
// `installed_version` identifies that program: a new one replaces the releases.
bool launch_release(FileSystem& file_system, std::string_view installed_version, ProgramTarget target,
                    const std::function<std::optional<std::string>(const ReleaseProgram& program)>& run_program);

}  // namespace ridgeline
