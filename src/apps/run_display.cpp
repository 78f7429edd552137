#include "apps/run_display.h"

#include <fmt/format.h>
#include <unistd.h>

namespace ridgeline {
namespace {

// Rates are averaged over this many one-second samples, which span whole GOPs.
constexpr std::size_t kWindowSampleCount = 5;
// When standard error is not a terminal.
constexpr std::size_t kSamplesPerLogLine = 5;

constexpr std::array<std::string_view, 8> kPhaseNames{"loading",  "warm-up",      "running",    "draining",
                                                      "settling", "reading back", "collecting", "finished"};

}  // namespace

UpOptions RunDisplay::make_options() {
  return {.program_directory = std::filesystem::read_symlink("/proc/self/exe").parent_path(),
          .on_warning =
              [this](const std::string& message) {
                clear_status_line();
                fmt::print(stderr, "ridgeline: warning: {}\n", message);
              },
          .on_progress = [this](const RunProgress& progress) { show_progress(progress); }};
}

void RunDisplay::clear_status_line() {
  if (std::exchange(has_status_line_, false)) std::fputs("\r\033[K", stderr);
}

void RunDisplay::show_progress(const RunProgress& progress) {
  samples_.push_back(progress);
  if (samples_.size() > kWindowSampleCount) samples_.pop_front();
  const bool is_terminal = ::isatty(STDERR_FILENO) != 0;
  const bool is_log_line_due = ++sample_count_ % kSamplesPerLogLine == 0;
  if (samples_.size() < 2 || !(is_terminal || is_log_line_due)) return;
  const auto compute_rate = [&](const std::string& name) {
    const RunProgress& first = samples_.front();
    return (sum_role_metric(progress.metrics, name) - sum_role_metric(first.metrics, name)) /
           to_seconds(progress.time - first.time);
  };
  const double loss = compute_rate("radio_frames_lost_total") / std::max(1.0, compute_rate("radio_frames_sent_total"));
  const std::string line =
      fmt::format("{:.0f} s {}: {:.0f} Mbit/s, {:.0f}% link loss, blocks/s {:.0f} live {:.0f} saved, {:.1f} cores",
                  to_seconds(progress.time), kPhaseNames.at(static_cast<std::size_t>(progress.phase)),
                  compute_rate("video_bytes_captured_total") * 8e-6, 100 * loss, compute_rate("blocks_released_total"),
                  compute_rate("archive_blocks_saved_total"), compute_rate("cpu_seconds_total"));
  clear_status_line();
  has_status_line_ = is_terminal;
  std::fputs((is_terminal ? line : line + "\n").c_str(), stderr);
}

}  // namespace ridgeline
