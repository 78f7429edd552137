// The report's figures that come from the history. An undefined figure is NaN, which JSON renders as null.
#pragma once

#include <nlohmann/json.hpp>

#include "testbed/analysis/delivery.h"

namespace ridgeline::analysis {

using Json = nlohmann::ordered_json;

// NaN unless `denominator` is positive.
double compute_ratio(double numerator, double denominator);
inline double compute_ratio(Duration numerator, Duration denominator) {
  return compute_ratio(static_cast<double>(numerator.count()), static_cast<double>(denominator.count()));
}

// Returns an object with each named nearest-rank percentile of `values`; fractions are in [0, 1].
Json compute_percentiles(std::vector<double> values, std::initializer_list<std::pair<const char*, double>> fractions);

// Sums over blocks captured in the measured interval.
struct VideoTotals {
  std::uint64_t block_count = 0;
  Duration duration{};
  Duration on_time_duration{};
  Duration viewable_duration{};
  Duration saved_duration{};
  double size_bytes = 0;
  double on_time_bytes = 0;
  double viewable_bytes = 0;

  void add_block(const History& history, const BlockHistory& block, Outcome outcome);
  [[nodiscard]] double get_on_time_ratio() const { return compute_ratio(on_time_duration, duration); }
  [[nodiscard]] double get_viewable_ratio() const { return compute_ratio(viewable_duration, duration); }
};

struct CameraFigures {
  CameraId camera = 0;
  std::vector<Outcome> outcomes;
  VideoTotals totals;
  // 0 for a camera that captured nothing although it was never down.
  double viewable_ratio = 0;
  Duration longest_gap{};
};

// What one recording viewer got.
struct RecordingFigures {
  VideoTotals totals;
  // The worst viewable ratio first. Omits cameras that captured nothing because of a fault.
  std::vector<CameraFigures> cameras;
};

RecordingFigures compute_recording_figures(const History& history, std::uint32_t viewer);

// Returns the worse recording viewer's on-time ratio for each second of capture from `start` to the interval's end.
std::vector<double> compute_on_time_ratio_per_second(const History& history,
                                                     std::span<const RecordingFigures> recordings, Time start);

// 0 without faults, and NaN if the interval's last second has not recovered.
double compute_recovery_ms(const History& history, std::span<const RecordingFigures> recordings);
double compute_watched_viewable_ratio(const History& history);
std::vector<double> collect_latencies_ms(const History& history);
std::vector<double> collect_first_picture_times_ms(const History& history);
std::vector<double> collect_symbol_losses(const History& history);

// Returns the report's `diagnosis`.
Json diagnose_run(const History& history, std::span<const RecordingFigures> recordings);

}  // namespace ridgeline::analysis
