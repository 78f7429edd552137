#pragma once

#include <deque>

#include "camera/confirmation_timer.h"
#include "camera/tail_repair.h"
#include "camera/uplink.h"
#include "media/video_source.h"

namespace ridgeline {

// Sends one stream's live blocks in order, tracks their confirmations, and repairs them after a failure.
class LiveSender {
 public:
  // Reports the main stream's blocks to `observer`.
  LiveSender(StreamKind stream, Uplink& uplink, Observer& observer)
      : stream_(stream), uplink_(uplink), observer_(observer) {}

  struct Opening {
    BlockHeader header;
    std::size_t estimated_media_size = 0;
    // When the last frame is expected.
    MonotonicTime close_time;
    SendJob job;
    bool has_provisional_date = false;
  };
  // Requires a primary gateway, and that the previous block has had its last segment.
  void open_block(MonotonicTime now, const Opening& opening);
  void append_segment(const MediaSegment& segment, std::size_t estimated_media_size);
  // False if the block that is filling must end before `frame`.
  [[nodiscard]] bool has_room(const VideoFrame& frame) const;
  // Records a block that is not sent. Only the main stream needs to.
  void skip_block(const BlockHeader& header);
  // Sends a skipped block after all, for viewers only. Requires a primary gateway, and an age below kMaxCatchUpAge.
  void send_skipped_block(MonotonicTime now, const Block& block);

  void handle_feedback(MonotonicTime now, GatewayId gateway, const FeedbackMessage& feedback);
  // Returns when to call again.
  MonotonicTime poll(MonotonicTime now);

  // The capture time from which viewers may be unable to decode the stream. Empty if every block is confirmed or still
  // on schedule, back to a confirmed keyframe or to the stream's start.
  [[nodiscard]] std::optional<MonotonicTime> find_break_time(MonotonicTime now) const;
  [[nodiscard]] bool has_overdue_block(MonotonicTime now) const;
  // How long the oldest unconfirmed block has waited, of those after the last skipped block or confirmed keyframe.
  [[nodiscard]] Duration get_confirmation_wait(MonotonicTime now) const;
  // The recent delay of confirmations.
  [[nodiscard]] Duration get_confirmation_delay() const { return timer_.get_mean_delay(); }
  [[nodiscard]] std::optional<Duration> get_peak_confirmation_delay() const { return timer_.get_peak_delay(); }
  // Whether a block that was captured at `capture_time` and is sent now is likely to arrive within `max_age`.
  [[nodiscard]] bool can_arrive(MonotonicTime now, MonotonicTime capture_time, Duration max_age) const;
  // Where the newest confirmed block ends that viewers can decode.
  [[nodiscard]] MonotonicTime get_picture_time() const { return picture_time_; }
  // The recent blocks' symbols per source symbol, without repairs on request.
  [[nodiscard]] double get_send_ratio() const { return send_ratio_; }
  [[nodiscard]] std::uint64_t get_sent_bytes() const { return sent_bytes_; }

 private:
  struct Entry {
    BlockHeader header;
    // Empty if the block was skipped or has been confirmed.
    std::optional<OutgoingBlock> block;
    // Once the block is confirmed, the gateway that has done so.
    GatewayId gateway = 0;
    SendJob job;
    // The break before it was no failure, so it ends without waiting for the confirmation.
    bool ends_shedding = false;
    // CodingPlan::reserve_ratio until those symbols have been sent or cancelled.
    double reserve_ratio = 0;
    std::size_t reserve_sent_count = 0;
    bool is_confirmed = false;
    // It has been confirmed before, so viewers may have it.
    bool is_revoked = false;
    bool is_reported = false;
    MonotonicTime confirmation_time = kDistantPast;
    // In a long GOP, the block after its confirmation, in case that is revoked.
    std::optional<OutgoingBlock> confirmed_block;
    // When the last source symbol left for `gateway`.
    MonotonicTime complete_time = kNever;
    // When the block counts as lost unless it is confirmed. A restart does not postpone it.
    MonotonicTime overdue_time = kNever;
    MonotonicTime probe_time = kNever;
    MonotonicTime repair_time = kDistantPast;
    // The block's age at its last restart.
    Duration restart_age{};
    TailRepair tail_schedule;
  };

  Entry make_entry(MonotonicTime now, const Opening& opening, const Entry* previous);
  [[nodiscard]] PacketClass get_packet_class(const Entry& entry) const;
  OutgoingBlock::SymbolSink make_sink(MonotonicTime now, const Entry& entry);
  [[nodiscard]] MonotonicTime compute_hold_time(const Entry& entry, const Entry* previous) const;
  MonotonicTime send_symbols(MonotonicTime now, Entry& entry, const Entry* previous);
  MonotonicTime send_tail_repair(MonotonicTime now, Entry& entry);
  void report_sent(Entry& entry);
  // Cancels the reserve symbols, unless they have been sent.
  void report_final_count(Entry& entry);
  void confirm_block(MonotonicTime now, GatewayId gateway, Entry& entry);
  [[nodiscard]] bool has_left_failed_gateway(GatewayId gateway) const;
  void revoke_confirmation(MonotonicTime now, Entry& entry);
  void resend_revoked_block(MonotonicTime now, Entry& entry);
  [[nodiscard]] bool is_in_long_gop(const Entry& entry) const;
  [[nodiscard]] Duration get_max_repair_age(const Entry& entry) const;
  [[nodiscard]] bool may_repair(MonotonicTime now, const Entry& entry, bool is_small = false) const;
  void follow_primary(MonotonicTime now, Entry& entry);
  void send_reserve_symbols(MonotonicTime now, Entry& entry);
  MonotonicTime probe_block(MonotonicTime now, Entry& entry);
  void repair_block(MonotonicTime now, Entry& entry, std::size_t received_count);
  bool send_repair(MonotonicTime now, Entry& entry, std::size_t symbol_count);
  static void restart_block(MonotonicTime now, Entry& entry);
  static void update_break_time(MonotonicTime now, const Entry& entry, std::optional<MonotonicTime>& break_time);

  StreamKind stream_;
  Uplink& uplink_;
  Observer& observer_;
  ConfirmationTimer timer_;
  // Oldest first.
  std::deque<Entry> entries_;
  // find_break_time() for the entries that have been removed.
  std::optional<MonotonicTime> earlier_break_time_;
  MonotonicTime picture_time_ = kDistantPast;
  // Of the newest keyframe block that was sent.
  std::uint32_t keyframe_sequence_ = 0;
  double send_ratio_ = 1;
  std::uint64_t sent_bytes_ = 0;
};

}  // namespace ridgeline
