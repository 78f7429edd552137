// The report's figures that come from the history. An undefined figure is NaN, which JSON renders as null.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>

#include "testbed/analysis/delivery.h"

namespace ridgeline::analysis {

using Json = nlohmann::ordered_json;

// NaN unless `denominator` is positive.
double compute_ratio(double numerator, double denominator);
inline double compute_ratio(Duration numerator, Duration denominator) {
  return compute_ratio(static_cast<double>(numerator.count()), static_cast<double>(denominator.count()));
}

// Returns the nearest-rank percentile of `values`, which it reorders, or NaN if there are none.
double select_percentile(std::vector<double>& values, double fraction);
// Returns an object with each named nearest-rank percentile of `values`; fractions are in [0, 1].
Json compute_percentiles(std::vector<double> values, std::initializer_list<std::pair<const char*, double>> fractions);

// Sums over blocks captured in the measured interval.
struct VideoTotals {
  std::uint64_t block_count = 0;
  Duration duration{};
  Duration on_time_duration{};
  Duration viewable_duration{};
  Duration live_duration{};
  Duration shed_duration{};
  Duration saved_duration{};
  double size_bytes = 0;
  double on_time_bytes = 0;
  double viewable_bytes = 0;
  double shown_bytes = 0;

  // Adds the main stream's block at `index`.
  void add_block(const History& history, const CameraHistory& camera, const Reception& reception, std::size_t index);
  [[nodiscard]] double get_on_time_ratio() const { return compute_ratio(on_time_duration, duration); }
  [[nodiscard]] double get_viewable_ratio() const { return compute_ratio(viewable_duration, duration); }
  [[nodiscard]] double get_live_ratio() const { return compute_ratio(live_duration, duration); }
  [[nodiscard]] double get_shed_ratio() const { return compute_ratio(shed_duration, duration); }
};

using RatioGetter = double (VideoTotals::*)() const;

struct CameraFigures {
  CameraId camera = 0;
  std::uint32_t viewer = 0;
  Reception reception;
  VideoTotals totals;
  // 0 for a camera that captured nothing although it was never down.
  double viewable_ratio = 0;
  double live_ratio = 0;
  Duration longest_gap{};
  Gap longest_freeze;
};

// What one recording viewer got.
struct RecordingFigures {
  VideoTotals totals;
  // Omits cameras that captured nothing because of a fault.
  std::vector<CameraFigures> cameras;
};

RecordingFigures compute_recording_figures(const History& history, std::uint32_t viewer);

// Returns the worse recording viewer's ratio for each second of capture from `start` to the interval's end.
std::vector<double> compute_ratio_per_second(const History& history, std::span<const RecordingFigures> recordings,
                                             Time start, RatioGetter get_ratio);

// 0 without faults, and NaN if the interval's last second has not recovered.
double compute_recovery_ms(const History& history, std::span<const RecordingFigures> recordings);
// Over the subscriptions of ordinary viewers that are not slow.
VideoTotals compute_watched_totals(const History& history);
void append_frame_latencies_ms(const BlockHistory& block, const ViewerEvent& delivery,
                               std::vector<double>& latencies_ms);
std::vector<double> collect_frame_latencies_ms(const History& history);
std::vector<double> collect_latencies_ms(const History& history);
std::vector<double> collect_first_picture_times_ms(const History& history);
std::vector<double> collect_symbol_losses(const History& history);

inline constexpr std::string_view kLostAfterDecoding = "lost_after_decoding";
// Calls `visit` with each measured block that was not on time, and the reason.
void visit_undelivered_blocks(const History& history, const CameraFigures& figures,
                              const std::function<void(const BlockHistory&, std::string_view reason)>& visit);
// The same blocks, by reason.
std::map<std::string, std::uint64_t> count_undelivered_blocks(const History& history, const CameraFigures& figures);
// Returns the report's `diagnosis`.
Json diagnose_run(const History& history, std::span<const RecordingFigures> recordings);

}  // namespace ridgeline::analysis
