#pragma once

#include "gateway/http/archive_reader.h"
#include "gateway/http/background_hasher.h"
#include "gateway/http/export_manifest.h"
#include "media/footage_timer.h"
#include "media/time_lapse.h"

namespace ridgeline {

inline constexpr int kMaxTimeLapseSpacingSeconds = 24h / 1s;

// Produces container files from a range of the archive, at the pace of its caller. A new file, or part, starts
// wherever one file could not hold the footage truthfully. The coroutines throw ArchiveUnavailableError or MediaError.
class ArchiveExport {
 public:
  // Starts `host`.
  ArchiveExport(ClientHost& host, const ExportRequest& request);

  // Call one of these before begin_part(). The first makes get_block_ids() list the blocks that are read. With that
  // list, the second repeats such an export, without the blocks that the archive has gained since.
  void record_block_ids() { is_recording_ = true; }
  void restrict_to_blocks(std::vector<BlockId> block_ids) { allowed_blocks_ = std::move(block_ids); }
  [[nodiscard]] const std::vector<BlockId>& get_block_ids() const { return block_ids_; }

  // Skips the rest of the current part, and starts the next. Returns false if there is none, but throws NoFootageError
  // if there is no first.
  Task<bool> begin_part();
  // Returns the next bytes of the current part, valid until the next call; empty once the part is whole.
  Task<ByteView> read_bytes();

  // Of the whole time-lapse, from its timeline and its pictures so far. Requires get_picture_count() > 0.
  Task<std::uint64_t> estimate_size();
  [[nodiscard]] std::int64_t get_picture_count() const { return picture_count_; }
  // Describes what has been exported so far.
  [[nodiscard]] const ExportManifest& get_manifest() const { return manifest_; }

 private:
  Task<std::optional<Block>> read_allowed_block();
  Task<std::optional<Block>> read_block();
  Task<std::optional<Block>> read_keyframe();
  Task<std::optional<TimedBlock>> read_video_block();
  Task<std::optional<TimedBlock>> read_time_lapse_block();
  Task<> advance_block();
  [[nodiscard]] std::optional<SplitCause> find_split_cause() const;
  void write_block(Bytes& output);

  ExportManifest manifest_;
  ArchiveReader reader_;
  bool has_read_block_ = false;
  bool is_recording_ = false;
  // Both are sorted.
  std::vector<BlockId> block_ids_;
  std::optional<std::vector<BlockId>> allowed_blocks_;
  FootageTimer timer_;
  std::optional<TimeLapseSampler> sampler_;
  BlockId last_keyframe_;
  // Follows a keyframe that the archive's thinning had hidden.
  std::optional<Block> postponed_keyframe_;
  std::int64_t picture_count_ = 0;
  std::uint64_t picture_bytes_ = 0;
  // The next block to write. Empty at the end of the range.
  std::optional<TimedBlock> block_;
  BlockId expected_block_;
  std::optional<SplitCause> split_cause_;
  // Null between parts.
  std::unique_ptr<Muxer> muxer_;
  BackgroundHasher hasher_;
  // What read_bytes() has last returned.
  SharedBytes last_output_;
};

}  // namespace ridgeline
