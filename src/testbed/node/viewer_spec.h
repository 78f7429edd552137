#pragma once

#include "testbed/viewers/viewers.h"

namespace ridgeline {

// What one viewer process does. `up` passes it as raw bytes in a file, to a program of the same build.
struct ViewerSpec {
  enum class Kind : std::uint8_t { kWorkload, kRecording, kReadBack, kSeeking };

  Kind kind = Kind::kWorkload;
  // Shared by the parts of a recording viewer or of the read-back.
  ViewerId viewer = 0;
  WorkloadConfig workload;
  RecorderConfig recorder;
  // 0 means unlimited.
  DataRate read_rate;
};
static_assert(std::is_trivially_copyable_v<ViewerSpec>);

}  // namespace ridgeline
