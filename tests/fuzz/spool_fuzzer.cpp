// Recovers a camera's spool from mutated files and file names, and drains it.
#include "camera/spool.h"
#include "fuzz/support.h"
#include "testbed/simulator/simulated_file_system.h"

namespace ridgeline {
namespace {

constexpr std::uint32_t kBlockCount = 6;
constexpr std::uint64_t kQuotaBytes = 1 << 20;

// Writes two blocks with an epoch, two pending blocks that a grant covers, and two that none covers.
void write_spool(FileSystem& disk) {
  Spool spool(disk, kQuotaBytes);
  for (std::uint32_t sequence = 0; sequence < kBlockCount; ++sequence) {
    if (sequence == 4) spool.assign_epoch(2, 1h);
    Block block = make_fuzz_block(0, sequence, kFuzzStartTime);
    if (sequence >= 2) block.header.id.epoch = 0;
    spool.add(block, kFuzzStartTime);
    spool.flush(kFuzzStartTime);
  }
}

// Epochs and grants are stored in names. Returns whether any name changed.
bool mutate_file_names(FileSystem& disk, Mutator& mutator) {
  constexpr std::size_t kNameChannel = 16;
  bool has_renamed = false;
  for (const std::string& name : disk.list_files()) {
    Bytes bytes(name.begin(), name.end());
    mutator.mutate_item(kNameChannel, bytes);
    const std::string new_name(bytes.begin(), bytes.end());
    if (new_name == name) continue;
    disk.rename_file(name, new_name);
    has_renamed = true;
  }
  return has_renamed;
}

}  // namespace

void run_fuzz_input(ByteView input) {
  SimulatedFileSystem disk;
  write_spool(disk);
  Mutator mutator(input);
  mutate_files(disk, mutator);
  const bool has_foreign_name = mutate_file_names(disk, mutator);

  Spool recovered(disk, kQuotaBytes);
  recovered.find_pending_end_time();
  recovered.assign_epoch(3, -1h);
  for (std::uint32_t attempt = 0; attempt < kBlockCount; ++attempt) {
    const std::optional<Block> block = recovered.take_due_block(kFuzzStartTime, kNever);
    if (block) recovered.remove_saved({block->header.id, 1});
  }
  if (has_foreign_name) return;
  // The next boot removes the grants, which leaves the epoch file.
  RIDGELINE_CHECK(recovered.get_size_bytes() == 0 && Spool(disk, kQuotaBytes).get_epoch() == 3);
  RIDGELINE_CHECK(disk.list_files().size() == 1);
  RIDGELINE_CHECK(mutator.has_edits() || recovered.get_losses().discarded_count == 0);
}

}  // namespace ridgeline
