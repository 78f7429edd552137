#pragma once

#include <set>

#include "media/ffmpeg/open_source.h"
#include "media/ffmpeg/source_packet.h"
#include "media/leading_picture_filter.h"
#include "media/parameter_set_store.h"
#include "media/repeat_filter.h"
#include "media/skip_detector.h"
#include "media/source_clock.h"

namespace ridgeline {

// A frame that can be decoded, and has yet to be dated.
struct AcceptedFrame {
  VideoFrame frame;
  UndatedFrame timing;
  std::optional<std::int64_t> source_ticks;
  bool follows_damage = false;
};

// Turns a source's packets into frames that keep the promises of VideoFrame and CapturedFrame: it finds the start
// points, completes them with parameter sets, drops what cannot be decoded and dates the rest. Reads no clock.
class Ingest {
 public:
  // `reorder_depth` is a lower bound, for streams that do not declare theirs.
  explicit Ingest(WarningHandler on_warning, std::size_t reorder_depth = 0);

  // Empty if the packet is dropped.
  std::optional<AcceptedFrame> accept_packet(const SourcePacket& packet);
  // Takes the accepted frames of the current stream in order, as late as the clock advises. Empty if a live source has
  // sent the frame before.
  std::optional<CapturedFrame> date_frame(AcceptedFrame accepted);
  // Both steps at once.
  std::optional<CapturedFrame> process_packet(const SourcePacket& packet);
  // Drops a live source's frames from before `time`, which an earlier process may have delivered.
  void set_start_time(MonotonicTime time) { repeats_.set_start_time(time); }
  // The next packet starts a new stream, because of a loop or a reconnection.
  void restart_stream();
  // Drops frames up to the next keyframe, which then has follows_damage.
  void drop_until_keyframe();
  void report_ignored_tracks();
  void report_undeclared_codec(Codec codec);
  SourceClock& get_clock() { return clock_; }
  [[nodiscard]] std::uint64_t get_damage_count() const { return damage_count_; }
  // Why the packets that arrive give no live frames.
  [[nodiscard]] GapCause get_pause_cause() const;

 private:
  enum class State : std::uint8_t { kStarting, kRunning, kDamaged };
  enum class Warning : std::uint8_t {
    kIgnoredTracks,
    kUndeclaredCodec,
    kIntraRefresh,
    kNoKeyframe,
    kLongGop,
    kUndecodableKeyframe,
    kOversizedFrame,
    kTimestamps,
    kTimestampScale,
  };

  std::optional<VideoFrame> build_frame(const SourcePacket& packet);
  bool detect_skip(const SourcePacket& packet, const UndatedFrame& timing);
  Bytes assemble_access_unit(Codec codec, const std::vector<ByteView>& nal_units, bool is_keyframe) const;
  bool probe_sequence(Codec codec, const std::vector<ByteView>& nal_units);
  void check_keyframe_interval(std::int64_t decode_ticks, bool is_keyframe);
  void report_timestamp_repair(std::int64_t jump_ticks);
  void report_delay();
  void report_damage();
  void warn_once(Warning warning, const std::string& message);

  WarningHandler on_warning_;
  ParameterSetStore parameter_sets_;
  SourceClock clock_;
  State state_ = State::kStarting;
  bool has_output_ = false;
  // Whether the current stream has had a damaged or unusable frame. Frames before its first keyframe are not damage.
  bool has_stream_damage_ = false;
  LeadingPictureFilter leading_pictures_;
  std::unique_ptr<ReferenceTracker> reference_tracker_;
  // Of the current packet.
  std::optional<ReferenceStatus> references_;
  SkipDetector skip_detector_;
  RepeatFilter repeats_;
  // A frame that repeats_ has dropped had follows_damage.
  bool has_unreported_damage_ = false;
  // No frame of the current live stream has been dated yet.
  bool is_new_stream_ = true;
  // Of the last frame that was dated.
  std::optional<MonotonicTime> end_time_;
  // What the current sequence parameter sets declare. Empty until a keyframe has been decoded with them.
  std::optional<std::size_t> declared_reorder_depth_;
  std::optional<std::int64_t> last_keyframe_ticks_;
  std::optional<std::int64_t> stream_start_ticks_;
  // The clock of the warnings: the current packet's arrival, or its position in a file.
  std::int64_t now_ticks_ = 0;
  std::int64_t next_damage_warning_ticks_ = 0;
  std::int64_t next_jump_warning_ticks_ = 0;
  std::int64_t next_delay_warning_ticks_ = 0;
  std::uint64_t damage_count_ = 0;
  std::set<Warning> issued_warnings_;
};

}  // namespace ridgeline
