#pragma once

#include "media/rtsp/ingest_session.h"

namespace ridgeline {

// The camera had captured the frame with `timestamp` by `arrival_time`.
struct ParallelSessionReading {
  std::uint32_t timestamp = 0;
  MonotonicTime arrival_time;
};

// Receives the first frames of an open `session`, and returns the one that arrived soonest relative to its timestamp.
// Blocks. Throws MediaError.
ParallelSessionReading read_parallel_session(IngestSession& session);

}  // namespace ridgeline
