#pragma once

#include <deque>
#include <vector>

#include "media/presentation_mapper.h"
#include "media/source_timeline.h"

namespace ridgeline {

// A frame that the clock has observed, and has yet to date.
struct UndatedFrame {
  // On the source's timeline, like the interval.
  FrameTimestamps timestamps;
  std::int64_t interval_ticks = 0;
  bool is_idr = false;
  std::optional<MonotonicTime> arrival_time;
};

struct FrameTimes {
  // A file's frames are dated from MonotonicTime{}.
  MonotonicTime capture_time;
  // The expected interval to the next frame.
  Duration duration{};
  // decode_ticks counts the capture time from that of the first frame.
  FrameTimestamps timestamps;
};

// A source's statement of its clock's present value. Some state the timestamp of a packet instead, or a wrong value.
struct ClockReading {
  enum class Kind : std::uint8_t {
    // RTP-Info in the reply to the PLAY that starts the stream.
    kStart,
    // RTP-Info in the reply to a repeated PLAY.
    kProbe,
    kSenderReport,
    // A frame of a second session, whose timestamps may or may not have the same origin.
    kParallelSession,
  };

  Kind kind = Kind::kSenderReport;
  // In the ticks of SourceTiming::presentation_ticks.
  std::int64_t source_ticks = 0;
  // A sender report's wall clock time. Otherwise the receiver's time of the request, since MonotonicTime{}.
  Duration sender_time{};
  MonotonicTime arrival_time;
};

// Ingest's one model of time. A frame's age, date and timestamps, and the holes between frames, all follow from the
// capture time that it returns. Reads no clock.
//
// The source's timestamps give the intervals between captures, and the frame or clock reading that arrived soonest ties
// them to the receiver's clock. Any later arrival is a delay, which is kept until frames catch up or there is evidence
// that the timestamps are wrong. So an error makes frames older, not younger. docs/video-sources.md has the rules.
class SourceClock {
 public:
  // Takes every frame of the source, in decode order.
  UndatedFrame add_frame(const SourceTiming& timing);
  // The time until which the frames so far should stay undated, because later evidence may still move their dates.
  [[nodiscard]] MonotonicTime get_hold_deadline() const;
  // Requires a live frame of the current stream. Unlike assign_times(), this ignores the dates of earlier frames.
  [[nodiscard]] MonotonicTime estimate_capture_time(const UndatedFrame& frame) const;
  // Takes frames of the current stream in decode order, and dates them by all evidence so far.
  FrameTimes assign_times(const UndatedFrame& frame);
  FrameTimes date_frame(const SourceTiming& timing) { return assign_times(add_frame(timing)); }
  // The next frame starts a new stream, because of a loop or a reconnection.
  void restart();
  // See SourceTimeline.
  void reserve_reorder_depth(std::size_t depth) { timeline_.reserve_reorder_depth(depth); }

  // Takes effect at the next frame.
  void add_reading(const ClockReading& reading);
  // The source has answered a request on the video's connection, behind any video that was queued there.
  void add_round_trip(Duration round_trip_time);
  // The stream's first frame is not captured before `time`. If it arrives later, it may have waited since then.
  void set_earliest_start(MonotonicTime time);
  // The receiver has not run for a while, so the evidence about the stream's start needs its whole time again.
  void record_pause(MonotonicTime now);
  // The current stream will give no reading of kind kProbe.
  void disable_probes() { stream_.can_probe = false; }

  // A reading of kind kParallelSession has been requested for the current stream, which gets only one.
  void record_parallel_session(MonotonicTime now);
  // That request has ended without a reading.
  void end_parallel_session() { stream_.parallel_hold_deadline = kDistantPast; }
  // That session's frames have kept to their timestamps, whatever the origin of those.
  void record_true_parallel_rate();

  // Whether the source states no clock, and may have a queue that looks like a slow start or slow timestamps.
  [[nodiscard]] bool needs_parallel_session() const;
  // Whether add_round_trip() could explain the current delay.
  [[nodiscard]] bool needs_round_trip() const;
  // Whether only a reading of kind kProbe can tell a queue inside the source from a slow start or slow timestamps.
  [[nodiscard]] bool needs_probe() const;
  // Whether the delay is large, unexplained and not shrinking, so that only a new connection can give live video.
  [[nodiscard]] bool needs_reconnection() const { return stream_.needs_reconnection; }
  // Whether frames arrive fast enough that the backlog can be received while a new connection starts.
  [[nodiscard]] bool can_drain_backlog() const;
  // Whether the stream so far is one burst that nothing has dated, such as a cached GOP of any age.
  [[nodiscard]] bool is_undated_burst() const;
  // Whether a frame with `capture_time` is older than the request for the current stream.
  [[nodiscard]] bool precedes_stream(MonotonicTime capture_time) const;
  // From the last frame's capture to its arrival.
  [[nodiscard]] Duration get_delay() const {
    return stream_.recent.samples.empty() ? 0s : stream_.recent.samples.back().delay;
  }
  // Whether readings of the source's clock bound the frames' age. Otherwise the source may hide a delay.
  [[nodiscard]] bool is_age_verified() const;
  // Whether the input fits a second explanation, by which the frames' dates would differ by over 1 s.
  [[nodiscard]] bool is_date_estimated() const;
  // When the capture of the stream's next frame is expected. kDistantPast before its first frame.
  [[nodiscard]] MonotonicTime estimate_next_capture_time() const;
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

  // The last reading that can start a measurement of the rate.
  struct RateReading {
    ClockReading::Kind kind{};
    Duration source_time{};
    Duration sender_time{};
    MonotonicTime arrival_time;
    // The source time that has been dated without the evidence of a pair of readings.
    Duration unverified_duration{};
  };

  // The frames after a stream's start or a hole may be a backlog, whose age shows only once they stop gaining on the
  // receiver's clock.
  struct CatchUp {
    Sample first;
    // The last frame that has gained.
    Sample leader;
    // How much more the frames have gained than their known delay.
    Duration excess_gain{};
  };

  // A stream that starts inside a GOP has an unknown reorder depth, so its first decode times can be too late.
  struct Join {
    // The most that a frame's source timestamp has been ahead of its decode time.
    std::int64_t max_lead_ticks = 0;
    bool has_reordered_frame = false;
    bool has_idr = false;
    std::size_t frame_count = 0;
  };

  // What a new connection invalidates.
  struct Stream {
    Window recent{kMinWindowDuration};
    // A starved camera can be regular by chance for as long as `recent`.
    Window history{3 * kMinWindowDuration};
    std::optional<CatchUp> catch_up;
    std::optional<Join> join;

    MonotonicTime earliest_start_time = kNever;
    // The first value of earliest_start_time.
    MonotonicTime request_time = kNever;
    Sample start;
    // The first frame's delay, until the next frames have shown whether it was a stall or a slow start.
    Duration assumed_delay{};
    // The first frame was slow to arrive, and no reading has shown why.
    bool is_start_unverified = false;
    MonotonicTime start_hold_deadline = kDistantPast;
    bool has_extended_hold = false;
    bool has_had_full_window = false;
    // The frame that has gained most since the start, and the last one that has gained markedly.
    Sample fastest;
    Sample start_leader;

    // Of the last frame, as the source stamped it.
    std::int64_t last_source_ticks = 0;
    std::int64_t previous_source_ticks = 0;
    // A reading was related to the frames' timestamps, and no copy of one.
    bool has_clock_reading = false;
    // The part of the delay that only readings have shown. They may be wrong.
    Duration stated_delay{};
    std::vector<ClockReading> pending_readings;
    std::optional<std::int64_t> start_reading_ticks;
    // The part of the delay that only the reading of kind kStart has shown.
    Duration start_reading_delay{};
    // The last reading that was too far ahead of the frames to be believed.
    std::optional<ClockReading> unrelated_reading;
    bool has_known_delay = false;
    // A reading has shown a large delay that the frames had not.
    bool has_hidden_delay = false;
    bool can_probe = false;
    bool has_probed_rate = false;
    bool has_measured_rate = false;
    // A reading has been ahead of the frames, so the source states its clock and not its last packet.
    bool has_independent_clock = false;
    MonotonicTime probe_time = kDistantPast;
    Duration probed_delay{};
    bool has_opened_parallel_session = false;
    MonotonicTime parallel_hold_deadline = kDistantPast;
    // A parallel session was ahead of this one, so the delay is not caused by the timestamps.
    bool has_proven_queue = false;

    double scale = 1;
    std::optional<RateReading> rate_reading;
    // A pair of readings has shown that the current delay is not caused by the timestamps.
    bool is_delay_verified = false;
    // When the delay became large enough, and grew steadily enough, to suggest slow timestamps.
    std::optional<MonotonicTime> slow_rate_time;
    // From where the frames have arrived at least kMinSlowScale times slower than their timestamps.
    std::optional<Sample> slow_rate_start;
    MonotonicTime prompt_reply_time = kDistantPast;

    // The last frame at which a large delay began or shrank.
    std::optional<Sample> progress;
    Duration min_delay{};
    bool has_extended_timeout = false;
    bool needs_reconnection = false;

    // Of the last frame that was dated.
    std::optional<Duration> dated_source_time;
  };

  // source_clock.cpp: the frames.
  [[nodiscard]] std::int64_t compute_max_step_ticks(MonotonicTime arrival_time) const;
  void add_sample(MonotonicTime arrival_time, Duration source_time);
  [[nodiscard]] Duration compute_delay(MonotonicTime arrival_time, Duration source_time) const;
  void update_join(const SourceTiming& timing, const FrameTimestamps& source);
  void update_catch_up(const Sample& sample);
  [[nodiscard]] Duration compute_gain(const Sample& from, const Sample& to) const;
  [[nodiscard]] Duration get_settling_duration() const;
  [[nodiscard]] double measure_steady_scale() const;
  // Less what the frames have caught up.
  [[nodiscard]] Duration get_assumed_delay() const;
  [[nodiscard]] bool is_start_uncertain() const;
  void verify_assumed_delay();
  void update_scale();
  [[nodiscard]] bool is_gain_within_burst() const;
  void raise_scale(const Window& window, double scale);
  void set_scale(double scale);
  void reduce_delay(Duration excess);
  void increase_delay(Duration increase);
  [[nodiscard]] MonotonicTime compute_start_rate_deadline() const;
  void check_slow_rate();
  void check_progress();
  MonotonicTime advance_capture_time(const UndatedFrame& frame);

  // source_clock_readings.cpp: the source's statements.
  void apply_pending_readings();
  [[nodiscard]] bool is_rebased_by_probe(std::int64_t source_ticks, MonotonicTime arrival_time) const;
  void apply_reading(const ClockReading& reading);
  [[nodiscard]] Duration compute_stated_delay(const ClockReading& reading) const;
  void apply_start_reading(const ClockReading& reading, Duration frame_lead);
  void retract_start_reading();
  void apply_parallel_reading(const ClockReading& reading);
  void confirm_unrelated_reading(std::int64_t source_ticks, MonotonicTime arrival_time);
  void measure_rate(const ClockReading& reading, Duration source_time);
  void restore_backlog_delays();
  void require_delay(Duration min_delay);
  [[nodiscard]] bool has_report_within(Duration interval) const;
  [[nodiscard]] bool expects_report() const;
  [[nodiscard]] bool expects_reading() const { return expects_report() || stream_.can_probe; }
  [[nodiscard]] bool has_prompt_reply() const;

  SourceTimeline timeline_;
  Stream stream_;
  MonotonicTime sender_report_time_ = kDistantPast;
  // What readings have last shown, in any stream.
  double reported_scale_ = 1;
  // Readings have shown, in any stream, that what looked like slow timestamps was a queue.
  bool has_refuted_scale_ = false;
  bool follows_hidden_delay_ = false;
  // The last stream was replaced for its delay, and readings had shown that its timestamps were right.
  bool follows_true_delay_ = false;
  // How many streams in a row have needed a reconnection.
  int late_stream_count_ = 0;

  std::optional<MonotonicTime> origin_;
  MonotonicTime capture_time_ = kDistantPast;
  PresentationMapper presentation_;
};

}  // namespace ridgeline
