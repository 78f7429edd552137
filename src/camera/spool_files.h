// The files of a camera's spool; see docs/disk-format.md. The functions block, and return I/O errors as results.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "core/block.h"
#include "core/file_system.h"

namespace ridgeline {

// Stands for the epoch 0 in file names, so that pending blocks sort as the newest.
inline constexpr std::uint32_t kPendingEpoch = 0xFFFFFFFF;

// Numbers and dates the pending blocks below `end_sequence` that no grant of a lower epoch covers.
struct EpochGrant {
  std::uint32_t end_sequence = 0;
  Duration utc_offset{};
};
// By epoch.
using EpochGrants = std::map<std::uint32_t, EpochGrant>;

// Moves the dates of the blocks of one epoch, from `first` to `end_sequence`, exclusive.
struct DateCorrection {
  BlockId first;
  std::uint32_t end_sequence = 0;
  Duration offset{};
  // If these capture times differ, the offset grows linearly from zero between them.
  MonotonicTime begin_time;
  MonotonicTime end_time;

  [[nodiscard]] Duration compute_offset(BlockId block, MonotonicTime capture_time) const;
};

// The pending blocks below `end_sequence` may be in the archive already, under an epoch that the disk does not recall.
struct UnverifiedRange {
  // The highest epoch that the disk recalled when the first of them was captured.
  std::uint32_t previous_epoch = 0;
  std::uint32_t end_sequence = 0;
};

// What a spool stores beside its blocks. Each item is the name of an empty file, which cannot be torn.
struct SpoolMetadata {
  std::uint32_t epoch = 0;
  EpochGrants grants;
  std::vector<DateCorrection> corrections;
  std::optional<UnverifiedRange> unverified;
  std::uint64_t lost_block_count = 0;

  // Returns false if `name` is not that of an item.
  bool parse_file_name(const std::string& name);
  // In the order in which they must become durable.
  [[nodiscard]] std::vector<std::string> list_file_names() const;
};

struct SpoolListing {
  SpoolMetadata metadata;
  std::set<std::string> metadata_names;
  // Each block file's size in bytes, by the ID in its name.
  std::map<BlockId, std::uint64_t> block_sizes;
  // Empty on success.
  std::string error;
};
SpoolListing list_spool_files(FileSystem& file_system);

struct WriteResult {
  // Empty on success.
  std::string error;
  bool is_sync_error = false;
  // The block file's name was free, so whatever remains under it belongs to this block.
  bool owns_file = false;
  // Of the disk, after a block's write. Empty if unknown.
  std::optional<std::uint64_t> free_bytes;
};

// Creates the missing files of `metadata`, and then removes the others of `stored_names`, which it updates.
WriteResult store_metadata(FileSystem& file_system, const SpoolMetadata& metadata, std::set<std::string>& stored_names);

std::uint64_t compute_block_file_size(const Block& block);
// Replaces an existing file only if `owns_file`. The file survives the process, but a power loss only after a sync or
// the kernel's writeback.
WriteResult write_block_file(FileSystem& file_system, BlockId file_id, const Block& block, bool owns_file);
WriteResult sync_block_files(FileSystem& file_system, const std::vector<BlockId>& file_ids);

struct BlockReadResult {
  // Empty after an I/O error, or if the content is invalid.
  std::optional<Block> block;
  // Empty unless there was an I/O error.
  std::string error;
};
BlockReadResult read_block_file(FileSystem& file_system, BlockId file_id);

// After an error, a later boot backfills the block again, which is harmless.
void remove_block_file(FileSystem& file_system, BlockId file_id);

}  // namespace ridgeline
