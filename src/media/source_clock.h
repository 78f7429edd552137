#pragma once

#include <deque>

#include "media/source_timeline.h"

namespace ridgeline {

struct FrameTimes {
  // A file's frames are dated from MonotonicTime{}.
  MonotonicTime capture_time;
  // The expected interval to the next frame.
  Duration duration{};
  // decode_ticks counts the capture time from that of the first frame.
  FrameTimestamps timestamps;
};

// Ingest's one model of time. A frame's age, date and timestamps, and the holes between frames, all follow from the
// capture time that it returns. Reads no clock.
//
// The source's timestamps give the intervals between captures, and the frame that arrived soonest ties them to the
// receiver's clock. Any later arrival is a delay, which is kept until frames catch up or there is evidence that the
// timestamps are wrong. So an error makes frames older, not younger. docs/video-sources.md has the rules.
class SourceClock {
 public:
  // Takes every frame of the source, in decode order.
  FrameTimes date_frame(const SourceTiming& timing);
  // The next frame starts a new stream, because of a loop or a reconnection.
  void restart();
  // See SourceTimeline.
  void reserve_reorder_depth(std::size_t depth) { timeline_.reserve_reorder_depth(depth); }

  // An RTCP sender report: the source's timestamp was `source_ticks` when its own clock read `sender_time`.
  void add_sender_report(std::int64_t source_ticks, Duration sender_time);
  // The source has answered a request on the video's connection, behind any video that was queued there.
  void add_round_trip(Duration round_trip_time);

  // The stream's first frame is not captured before `time`. If it arrives later, it may have waited since then.
  void set_earliest_start(MonotonicTime time) { stream_.earliest_start_time = time; }
  // Whether that wait may still prove to be a slow start, and is so long that the dates would then step.
  [[nodiscard]] bool is_start_uncertain() const;
  // The size of that step, by which the stream's earlier frames were dated too early.
  [[nodiscard]] Duration get_start_correction() const { return stream_.start_correction; }
  // Also counts the steps that corrected wrong timestamps.
  [[nodiscard]] Duration get_total_correction() const { return stream_.total_correction; }

  // Whether add_round_trip() could explain the current delay.
  [[nodiscard]] bool needs_round_trip() const;
  // Whether the delay is large, unexplained and not shrinking, so that only a new connection can give live video.
  [[nodiscard]] bool needs_reconnection() const { return stream_.needs_reconnection; }
  // From the last frame's capture to its arrival.
  [[nodiscard]] Duration get_delay() const {
    return stream_.recent.samples.empty() ? 0s : stream_.recent.samples.back().delay;
  }
  // Real seconds per second of the source's timestamps.
  [[nodiscard]] double get_scale() const { return stream_.scale; }
  [[nodiscard]] std::uint64_t get_repair_count() const { return timeline_.get_repair_count(); }

 private:
  static constexpr Duration kMinWindowDuration = 1500ms;

  struct Sample {
    MonotonicTime arrival_time;
    // On timeline_.
    Duration source_time{};
    Duration delay{};
  };

  // The newest frames that span `min_duration`.
  struct Window {
    void add_sample(const Sample& sample);
    [[nodiscard]] bool is_full() const;
    [[nodiscard]] double compute_mean_scale() const;
    [[nodiscard]] double compute_median_scale() const;
    [[nodiscard]] bool is_regular() const;

    Duration min_duration{};
    std::deque<Sample> samples;
  };

  struct SenderReport {
    Duration source_time{};
    Duration sender_time{};
    // The source time that has been dated without the evidence of a pair of reports.
    Duration unverified_duration{};
  };

  // What a new connection invalidates.
  struct Stream {
    Window recent{kMinWindowDuration};
    // A starved camera can be regular by chance for as long as `recent`.
    Window history{3 * kMinWindowDuration};
    MonotonicTime earliest_start_time = kNever;
    // The first frame's delay, until the next frames have shown whether it was a stall or a slow start.
    Duration assumed_delay{};
    Duration start_correction{};
    Duration total_correction{};
    bool has_had_full_window = false;
    Duration start_source_time{};
    // Ticks of timeline_ minus those of the source.
    std::int64_t source_offset_ticks = 0;
    double scale = 1;
    std::optional<SenderReport> last_report;
    MonotonicTime prompt_reply_time = kDistantPast;
    // The last frame at which a large delay began or shrank.
    std::optional<Sample> progress;
    bool has_extended_timeout = false;
    bool needs_reconnection = false;
  };

  [[nodiscard]] std::int64_t compute_max_step_ticks(MonotonicTime arrival_time) const;
  void add_sample(MonotonicTime arrival_time, Duration source_time);
  [[nodiscard]] Duration compute_delay(MonotonicTime arrival_time, Duration source_time) const;
  [[nodiscard]] double measure_steady_scale() const;
  // Less what the frames have caught up.
  [[nodiscard]] Duration get_assumed_delay() const;
  Duration verify_assumed_delay();
  void update_scale();
  void raise_scale(const Window& window, double scale);
  void set_scale(double scale);
  void reduce_delay(Duration excess);
  void check_progress();
  MonotonicTime advance_capture_time(std::optional<Duration> source_step, Duration refuted_delay);

  SourceTimeline timeline_;
  Stream stream_;
  bool has_sender_reports_ = false;
  std::optional<MonotonicTime> origin_;
  MonotonicTime capture_time_ = kDistantPast;
};

}  // namespace ridgeline
