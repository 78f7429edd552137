// The report's `time_budget`, which docs/history-and-report.md describes.
#pragma once

#include "testbed/analysis/figures.h"
#include "testbed/analysis/report.h"

namespace ridgeline::analysis {

// `frame_latency_limit_ms`, `phases_ms`, `median_camera` and `last_cameras`.
Json summarize_phases(const History& history, std::span<const RecordingFigures> recordings, const ReportInputs& inputs);
// `mean_packet`, `machines` and `airtime`.
Json summarize_usage(const ReportInputs& inputs, Duration interval);

}  // namespace ridgeline::analysis
