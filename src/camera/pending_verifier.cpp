#include "camera/pending_verifier.h"

#include <algorithm>
#include <span>
#include <utility>

namespace ridgeline {
namespace {

Duration compute_clock_offset(const BlockHeader& header) {
  return header.capture_utc.time_since_epoch() - header.capture_time.time_since_epoch();
}

}  // namespace

std::optional<BlockId> PendingVerifier::get_query() const {
  if (boot_index_ == boots_.size()) return std::nullopt;
  return BlockId{epoch_, boots_[boot_index_].first_sequence};
}

// A grant keeps the blocks' sequence numbers, so the first archived block from there on shows who has them in its
// epoch.
bool PendingVerifier::handle_answer(const ArchiveAnswer& answer) {
  if (answer.query != get_query()) return false;
  const Spool::UnverifiedBoot& boot = boots_[boot_index_];
  if (!answer.header || answer.header->id.epoch >= boot.epoch) {
    if (free_epoch_) {
      epoch_ = *std::exchange(free_epoch_, std::nullopt);
      grants_.try_emplace(epoch_, EpochGrant{0, boot.utc_offset}).first->second.end_sequence = boot.end_sequence;
    }
    ++boot_index_;
    return true;
  }
  const BlockHeader& archived = *answer.header;
  const bool is_archived_later = boot.header.capture_utc + boot.utc_offset < archived.capture_utc;
  if (!free_epoch_ && !is_disk_new_ && is_archived_later && archived.id.epoch > epoch_)
    free_epoch_ = archived.id.epoch - 1;
  epoch_ = std::max(epoch_, archived.id.epoch);
  if (archived.id.sequence < boot.first_sequence) return true;

  const std::span remaining = std::span(boots_).subspan(boot_index_);
  const auto owner =
      std::ranges::find(remaining, archived.boot_id, [](const auto& each) { return each.header.boot_id; });
  if (owner != remaining.end()) {
    grants_[epoch_] = {boot.end_sequence, compute_clock_offset(archived) - compute_clock_offset(owner->header)};
  } else if (archived.id.sequence >= boot.end_sequence && is_archived_later) {
    // A later boot has left these sequence numbers free, and has backfilled none of them.
    grants_.try_emplace(epoch_, EpochGrant{0, boot.utc_offset}).first->second.end_sequence = boot.end_sequence;
  } else {
    ++epoch_;
    return true;
  }
  free_epoch_.reset();
  ++boot_index_;
  return true;
}

}  // namespace ridgeline
