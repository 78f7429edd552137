#pragma once

#include "camera/backfill_sender.h"
#include "camera/camera.h"
#include "camera/spool.h"
#include "camera/uplink.h"
#include "camera/utc_anchor.h"

namespace ridgeline {

// Gives the boot's footage its epoch and its dates, keeps it until the archive has saved it, and backfills it.
class FootageStore {
 public:
  FootageStore(const NodeContext& context, const CameraConfig& config, Uplink& uplink);

  void handle_feedback(MonotonicTime now, GatewayId gateway, const FeedbackMessage& feedback);
  // Sets the fields that name the camera and its boot, the epoch and the date.
  void label_header(BlockHeader& header) const;
  // Reports the block as captured. It gets the current epoch if it has none.
  void add_block(MonotonicTime now, Block block, bool is_sent_live);
  // Returns when to call again.
  MonotonicTime poll(MonotonicTime now);
  // Writes every unsaved block to the disk.
  void stop();

  // 0 until a gateway has granted one.
  [[nodiscard]] std::uint32_t get_epoch() const { return epoch_; }
  [[nodiscard]] const Spool& get_spool() const { return spool_; }
  [[nodiscard]] std::uint64_t get_backfill_bytes() const { return backfill_.get_sent_bytes(); }

 private:
  void adopt_epoch(MonotonicTime now, const FeedbackMessage& feedback);
  [[nodiscard]] UtcTime get_provisional_time(MonotonicTime time) const;
  void log_losses();

  NodeContext context_;
  decltype(CameraConfig::on_warning) on_warning_;
  Uplink& uplink_;
  Spool spool_;
  BackfillSender backfill_{spool_, uplink_};
  Duration provisional_offset_;
  UtcAnchor utc_anchor_;
  std::uint32_t epoch_ = 0;
  std::uint64_t logged_loss_count_ = 0;
  MonotonicTime log_time_ = kDistantPast;
};

}  // namespace ridgeline
