// Tells a host that is too small from a mesh that loses video.
#pragma once

#include "testbed/up/host_messages.h"
#include "testbed/up/run_plan.h"

namespace ridgeline {

// The CPU time of all programs since an arbitrary origin. `stat_path` has the format of /proc/stat.
CoreSeconds read_core_seconds(const std::filesystem::path& stat_path = "/proc/stat");

// Before the run. Throws std::runtime_error if this host lacks the memory or the disk space for its nodes, and warns
// if it seems to lack the cores or the socket buffers.
void check_host_capacity(const RunPlan& plan);
// During the run. Throws std::runtime_error if the disk is about to fill.
void require_free_disk_space(const RunPlan& plan);

// After the run. Returns the host's entry in report.json; its "overload" says why the host distorted the results, and
// is null if it did not.
nlohmann::ordered_json describe_host_load(const HostMeasurement& measurement, Duration interval);

}  // namespace ridgeline
