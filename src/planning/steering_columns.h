#pragma once

#include "config/node_config.h"
#include "sites/site_records.h"

namespace ridgeline {

// Empty for a camera without an onvif_url. Throws ConfigError.
std::optional<SteeringConfig> read_steering_columns(const SiteRecord& record, const VideoConfig& video);

}  // namespace ridgeline
