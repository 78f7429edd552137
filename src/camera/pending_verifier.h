#pragma once

#include "camera/spool.h"

namespace ridgeline {

// A disk that was restored from a backup, or that was read-only, does not recall the epoch that its pending blocks have
// been granted. This class finds that epoch in the archive. Under it, the archive recognizes the blocks that it has,
// and files the others in capture order.
class PendingVerifier {
 public:
  // `previous_epoch` is as in UnverifiedRange.
  PendingVerifier(std::vector<Spool::UnverifiedBoot> boots, std::uint32_t previous_epoch)
      : boots_(std::move(boots)), is_disk_new_(previous_epoch == 0), epoch_(previous_epoch + 1) {}

  // The next StatusMessage::archive_query. Empty once the search has ended.
  [[nodiscard]] std::optional<BlockId> get_query() const;
  // Returns false if `answer` is not for get_query().
  bool handle_answer(const ArchiveAnswer& answer);
  // Those found so far.
  [[nodiscard]] const EpochGrants& get_grants() const { return grants_; }

 private:
  std::vector<Spool::UnverifiedBoot> boots_;
  bool is_disk_new_;
  std::size_t boot_index_ = 0;
  // An unused epoch before footage that another disk has recorded after the present boot of the search.
  std::optional<std::uint32_t> free_epoch_;
  // No lower epoch can be that of the remaining boots.
  std::uint32_t epoch_;
  EpochGrants grants_;
};

}  // namespace ridgeline
