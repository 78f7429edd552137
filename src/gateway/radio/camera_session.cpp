#include "gateway/radio/camera_session.h"

#include <algorithm>
#include <utility>

namespace ridgeline {
namespace {

constexpr std::size_t kMaxBootCount = 4;
constexpr std::size_t kReportCount = 4;
constexpr std::size_t kMaxPendingRanges = 64;
// If all of these are lost, the camera backfills a block that is already saved, which is harmless.
constexpr int kRangeRepeatCount = 4;
// Each new epoch interrupts the video. Viewers may have seen different ones.
constexpr int kMaxViewerGrantCount = 3;

}  // namespace

bool CameraSession::accept_status(SealNonce nonce, const StatusMessage& status, BootId gateway_boot_id, UtcTime utc) {
  const auto match = std::ranges::find(boots_, nonce.sender_boot_id, &Boot::id);
  if (match == boots_.end()) {
    if (boots_.size() == kMaxBootCount) boots_.erase(std::ranges::min_element(boots_, {}, &Boot::epoch));
    boots_.push_front(
        {.id = nonce.sender_boot_id, .allowed_viewer_grant_count = status.has_epoch ? 0 : kMaxViewerGrantCount});
  } else if (nonce.counter <= match->status_counter) {
    return false;
  } else {
    std::rotate(boots_.begin(), match, match + 1);
  }

  Boot& boot = boots_.front();
  boot.status_counter = nonce.counter;
  boot.epoch = status.has_epoch ? status.next_block.epoch : 0;
  if (status.echo && status.echo->gateway_boot_id == gateway_boot_id) {
    boot.clock.add_sample(status.echo->gateway_time, status.echo->camera_time);
  }
  if (std::exchange(boot.archive_query, status.archive_query) != status.archive_query) boot.archive_answer.reset();
  observe_epoch(status.next_block.epoch);
  if (viewer_epoch_ > highest_epoch_ && status.is_primary && boot.allowed_viewer_grant_count > 0) {
    --boot.allowed_viewer_grant_count;
    observe_epoch(viewer_epoch_);
  }
  min_granted_epoch_ = convert_to_epoch(utc);
  update_grant();
  return true;
}

void CameraSession::observe_viewer_epoch(std::uint32_t epoch, UtcTime utc) {
  if (is_epoch_plausible(epoch, utc)) viewer_epoch_ = std::max(viewer_epoch_, epoch);
}

void CameraSession::finalize_epoch() {
  boots_.front().allowed_viewer_grant_count = 0;
  viewer_epoch_ = 0;
}

// A running boot has an outdated epoch only if it was granted without knowledge of an earlier one.
void CameraSession::update_grant() {
  Boot& boot = boots_.front();
  if (is_current_boot()) {
    boot.granted_epoch = 0;
  } else if (boot.granted_epoch <= highest_epoch_) {
    boot.granted_epoch = highest_granted_epoch_ =
        std::max(min_granted_epoch_, std::max(highest_epoch_, highest_granted_epoch_) + 1);
  }
}

bool CameraSession::is_current_boot() const {
  const std::uint32_t epoch = boots_.front().epoch;
  return epoch != 0 && epoch == highest_epoch_ && std::ranges::count(boots_, epoch, &Boot::epoch) == 1;
}

FeedbackMessage CameraSession::make_feedback() {
  // The feedback that lets a camera archive its footage must not leave it with an epoch that is known to be too low.
  if (boots_.front().granted_epoch == 0) update_grant();
  const Boot& boot = boots_.front();
  FeedbackMessage feedback{.status_counter = static_cast<std::uint32_t>(boot.status_counter),
                           .granted_epoch = boot.granted_epoch,
                           .has_clock_bound = boot.clock.compute_earliest_local_time({}).has_value(),
                           .reports = {reports_.begin(), reports_.end()},
                           .confirmations = boot.confirmations,
                           .archive_answer = boot.archive_answer};
  for (PendingRange& pending : saved_ranges_) {
    if (feedback.saved_ranges.size() == kMaxSavedRanges) break;
    if (pending.report_count == kRangeRepeatCount) continue;
    ++pending.report_count;
    feedback.saved_ranges.push_back(pending.range);
  }
  return feedback;
}

std::optional<BlockId> CameraSession::find_unanswered_query() const {
  return boots_.front().archive_answer ? std::nullopt : boots_.front().archive_query;
}

bool CameraSession::set_archive_answer(const ArchiveAnswer& answer) {
  if (boots_.empty() || boots_.front().archive_query != answer.query) return false;
  boots_.front().archive_answer = answer;
  return true;
}

void CameraSession::confirm_block(const BlockHeader& header) {
  const auto boot = std::ranges::find(boots_, header.boot_id, &Boot::id);
  if (boot == boots_.end()) return;
  boot->confirmations[header.stream].add_block(header.id.sequence);
  boot->epoch = std::max(boot->epoch, header.id.epoch);
}

void CameraSession::add_report(const ReceptionReport& report) {
  reports_.push_back(report);
  if (reports_.size() > kReportCount) reports_.pop_front();
}

void CameraSession::mark_saved(BlockId block) {
  std::uint64_t first = block.to_number();
  std::uint64_t end = first + 1;
  std::erase_if(saved_ranges_, [&](const PendingRange& pending) {
    const std::uint64_t other_first = pending.range.first.to_number();
    const std::uint64_t other_end = other_first + pending.range.block_count;
    if (other_end < first || other_first > end) return false;
    first = std::min(first, other_first);
    end = std::max(end, other_end);
    return true;
  });
  saved_ranges_.push_front({{BlockId::from_number(first), static_cast<std::uint32_t>(end - first)}});
  if (saved_ranges_.size() > kMaxPendingRanges) saved_ranges_.pop_back();
}

std::optional<MonotonicTime> CameraSession::compute_capture_time(const BlockHeader& header) const {
  const auto boot = std::ranges::find(boots_, header.boot_id, &Boot::id);
  return boot == boots_.end() ? std::nullopt : boot->clock.compute_earliest_local_time(header.capture_time);
}

}  // namespace ridgeline
