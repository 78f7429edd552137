#pragma once

#include "camera/backfill_sender.h"
#include "camera/camera.h"
#include "camera/clock_recorder.h"
#include "camera/offset_bounds.h"
#include "camera/pending_verifier.h"
#include "camera/spool.h"
#include "camera/time_refiner.h"
#include "camera/uplink.h"
#include "camera/utc_anchor.h"

namespace ridgeline {

// Gives the boot's footage its epoch and its dates, keeps it until the archive has saved it, and backfills it. A
// gateway with neither a confirmed time nor the archive may be wrong about both, so its grant serves only for live
// video, and the spooled blocks stay pending.
class FootageStore {
 public:
  FootageStore(const NodeContext& context, const CameraConfig& config, Uplink& uplink);

  void handle_feedback(MonotonicTime now, GatewayId gateway, const FeedbackMessage& feedback);
  // Sets the fields that name the camera and its boot, the epoch and the date. Requires the stream and the sequence
  // number. Marks an estimated date, as with `is_capture_time_estimated`, in a header without skipped blocks.
  void label_header(BlockHeader& header, bool is_capture_time_estimated = false);
  // Gives a copy of a pending block of the main stream the epoch and date under which viewers get it. Requires an
  // epoch.
  void label_pending_block(Block& block) const;
  // Whether the next feedback may still correct the dates, so that no block may be archived with them.
  [[nodiscard]] bool are_dates_provisional(MonotonicTime now) const;
  // Whether the open block, whose live header is `header`, must reach the archive only by backfill.
  [[nodiscard]] bool needs_backfill(MonotonicTime now, const BlockHeader& header) const;
  // Reports the block as captured. It gets the final epoch and date, or becomes pending, if it was labeled without
  // them.
  void add_block(MonotonicTime now, Block block, bool is_sent_live);
  // Returns when to call again.
  MonotonicTime poll(MonotonicTime now);
  // Writes every unsaved block to the disk.
  void stop(MonotonicTime now);

  // 0 until a gateway has granted one.
  [[nodiscard]] std::uint32_t get_epoch() const { return boot_epochs_.empty() ? 0 : boot_epochs_.back(); }
  // The date of a frame that is captured at `now`.
  [[nodiscard]] UtcTime get_utc(MonotonicTime now) const {
    return get_epoch() == 0 ? get_provisional_time(now) : utc_anchor_.convert(now);
  }
  [[nodiscard]] const Spool& get_spool() const { return spool_; }
  [[nodiscard]] const BackfillSender& get_backfill() const { return backfill_; }
  // Includes the losses that earlier boots could not report.
  [[nodiscard]] std::uint64_t count_lost_blocks() const {
    return earlier_loss_count_ + spool_.get_losses().block_count;
  }
  [[nodiscard]] std::optional<BlockId> get_archive_query() const {
    return verifier_ ? verifier_->get_query() : std::nullopt;
  }

 private:
  // Whether the time of `feedback` would settle a correction of the spool.
  [[nodiscard]] bool needs_precise_time(MonotonicTime now, const FeedbackMessage& feedback) const;
  void update_dates(MonotonicTime now, GatewayId gateway, const FeedbackMessage& feedback, GatewayTime time,
                    bool is_refined, bool is_final);
  [[nodiscard]] std::uint32_t choose_first_epoch(MonotonicTime now, const FeedbackMessage& feedback) const;
  void adopt_epoch(std::uint32_t epoch);
  [[nodiscard]] UtcTime get_provisional_time(MonotonicTime time) const;
  void verify_pending_blocks(MonotonicTime now);
  void report_losses(MonotonicTime now);
  void store_unreported_losses();
  void log_losses();

  NodeContext context_;
  decltype(CameraConfig::on_warning) on_warning_;
  Uplink& uplink_;
  Spool spool_;
  BackfillSender backfill_{spool_, uplink_};
  Duration provisional_offset_;
  UtcAnchor utc_anchor_;
  OffsetBounds offset_bounds_;
  // No majority has confirmed the time of utc_anchor_, or the exchanges leave an error of over 1 s possible.
  bool is_time_estimated_ = false;
  bool is_open_block_estimated_ = false;
  ClockRecorder clock_recorder_;
  // No block from here on needs the date mappings of clock_recorder_.
  std::optional<BlockId> mapping_end_;
  // Ascending.
  std::vector<std::uint32_t> boot_epochs_;
  // Follows the blocks of the main stream that have a date from utc_anchor_, or get one with the grant.
  std::uint32_t end_sequence_ = spool_.get_first_sequence();
  // Follows this boot's pending blocks.
  std::uint32_t pending_end_sequence_ = 0;
  // A gateway has stated a time that is confirmed, or the best that it knows while it reaches the archive, and has
  // accepted the epoch.
  bool has_final_time_ = false;
  // When has_final_time_ was set.
  MonotonicTime grant_time_ = kDistantPast;
  // The archive has saved a block of this boot's epoch, or the wait for that is needless or has timed out.
  bool is_backfill_started_ = false;
  // has_final_time_ when label_header() last gave a block of the main stream an epoch.
  bool is_open_block_final_ = false;
  // Of the last feedback whose time utc_anchor_ has used, and end_sequence_ then.
  MonotonicTime feedback_time_ = kDistantPast;
  std::uint32_t feedback_sequence_ = 0;
  TimeRefiner time_refiner_;
  // When the camera last had no route, or a gateway that could not save.
  MonotonicTime outage_time_ = kDistantPast;
  std::optional<PendingVerifier> verifier_;
  MonotonicTime verification_deadline_ = kNever;
  std::uint64_t earlier_loss_count_ = spool_.get_stored_loss_count();
  // The last value of count_lost_blocks(), and when a gateway has certainly received it.
  std::uint64_t loss_count_ = earlier_loss_count_;
  MonotonicTime loss_report_time_ = kNever;
  std::uint64_t logged_fault_count_ = 0;
  MonotonicTime log_time_ = kDistantPast;
};

}  // namespace ridgeline
