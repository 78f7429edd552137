// The thresholds and the arithmetic that SourceClock's source files share.
#pragma once

#include <algorithm>

#include "core/units.h"

namespace ridgeline::source_clock {

// A timestamp that would date a frame this long after its arrival has jumped.
inline constexpr Duration kMaxLead = 1s;
// A smaller delay is not investigated.
inline constexpr Duration kMinProbedDelay = 200ms;
// A smaller error of a date does not justify holding frames.
inline constexpr Duration kMinHeldDelay = 750ms;
// A reading that is further ahead of the frames is taken to be unrelated to their timestamps.
inline constexpr Duration kMaxStatedDelay = 60s;
// A parallel session's lead must exceed that of a reordered frame.
inline constexpr Duration kMinParallelLead = 400ms;
// Sender reports are usually 5 s apart, and otherwise mostly 10 s. Some cameras send one a minute, or only one.
inline constexpr Duration kUsualReportInterval = 6s;
inline constexpr Duration kMaxAwaitedReportInterval = 11s;
inline constexpr Duration kMaxReportInterval = 70s;
inline constexpr Duration kMinProgress = 100ms;
inline constexpr Duration kMaxPromptRoundTrip = 60ms;
inline constexpr Duration kReplyValidity = 1s;

// A camera that stamps one frame rate and sends another is off by at least 30 / 25. A prompt reply proves only that
// the connection is empty, so a smaller error could as well be a queue inside the camera.
inline constexpr double kMinSlowScale = 1.17;
inline constexpr double kScaleTolerance = 0.04;
// The error of a rate that was measured from the frames' arrivals.
inline constexpr double kMeasurementError = 0.02;

inline Duration scale_duration(Duration duration, double scale) {
  return std::chrono::round<Duration>(duration * scale);
}

inline double divide_durations(Duration numerator, Duration denominator) {
  return to_seconds(numerator) / to_seconds(std::max<Duration>(denominator, 1us));
}

}  // namespace ridgeline::source_clock
