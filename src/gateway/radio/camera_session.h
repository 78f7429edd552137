#pragma once

#include <deque>

#include "core/clock_bound.h"
#include "wire/camera_messages.h"
#include "wire/epoch.h"
#include "wire/sealing.h"

namespace ridgeline {

// What a gateway knows about one camera's boots, and what it has to tell the camera. All of it is soft state.
class CameraSession {
 public:
  // Returns false if `status` is a replay or has been overtaken. `gateway_boot_id` is this gateway's. No epoch is
  // granted below that of `utc`.
  bool accept_status(SealNonce nonce, const StatusMessage& status, BootId gateway_boot_id, UtcTime utc);
  // Whether the sender of the last accepted status has the newest epoch.
  [[nodiscard]] bool is_current_boot() const;
  // The sender of the last accepted status.
  [[nodiscard]] BootId get_boot_id() const { return boots_.front().id; }

  // Answers the last accepted status, except for the fields that describe the gateway.
  FeedbackMessage make_feedback();

  // The query of the last accepted status, unless it has been answered.
  [[nodiscard]] std::optional<BlockId> find_unanswered_query() const;
  // Returns false if the last accepted status has another query.
  bool set_archive_answer(const ArchiveAnswer& answer);

  void observe_epoch(std::uint32_t epoch) { highest_epoch_ = std::max(highest_epoch_, epoch); }
  // A viewer is not trusted, so its epoch counts only for a boot whose own is provisional, and only a few times.
  void observe_viewer_epoch(std::uint32_t epoch, UtcTime utc);
  // The sender of the last accepted status gets feedback with a confirmed time or an archive quorum.
  void finalize_epoch();
  // For a live block whose age is known.
  void confirm_block(const BlockHeader& header);
  void add_report(const ReceptionReport& report);
  void mark_saved(BlockId block);
  // On the gateway's clock, and never later than the truth.
  [[nodiscard]] std::optional<MonotonicTime> compute_capture_time(const BlockHeader& header) const;

 private:
  struct Boot {
    BootId id{};
    std::uint64_t status_counter = 0;
    // 0 until the camera confirms one.
    std::uint32_t epoch = 0;
    // An offer that the camera has not answered.
    std::uint32_t granted_epoch = 0;
    // 0 once the epoch is final, or if the boot had one when it was first heard.
    int allowed_viewer_grant_count = 0;
    ClockBound clock;
    std::optional<BlockId> archive_query;
    std::optional<ArchiveAnswer> archive_answer;
    PerStream<Confirmations> confirmations;
  };
  struct PendingRange {
    SavedRange range;
    int report_count = 0;
  };

  void update_grant();

  // The most recently heard first. Several are kept so that a replayed status cannot displace the running boot.
  std::deque<Boot> boots_;
  std::uint32_t highest_epoch_ = 0;
  std::uint32_t highest_granted_epoch_ = 0;
  std::uint32_t viewer_epoch_ = 0;
  // That of the time of the last accepted status.
  std::uint32_t min_granted_epoch_ = 0;
  std::deque<ReceptionReport> reports_;
  // The most recently extended first.
  std::deque<PendingRange> saved_ranges_;
};

}  // namespace ridgeline
