// Recovers a camera's spool from mutated files, and drains it.
#include "camera/spool.h"
#include "fuzz/support.h"
#include "testbed/simulator/simulated_file_system.h"

namespace ridgeline {

void run_fuzz_input(ByteView input) {
  constexpr std::uint32_t kBlockCount = 4;
  constexpr std::uint64_t kQuotaBytes = 1 << 20;
  SimulatedFileSystem disk;
  Spool spool(disk, kQuotaBytes);
  for (std::uint32_t sequence = 0; sequence < kBlockCount; ++sequence) {
    spool.add(make_fuzz_block(0, sequence, kFuzzStartTime), kFuzzStartTime);
  }
  spool.flush(kFuzzStartTime);
  Mutator mutator(input);
  mutate_files(disk, mutator);

  Spool recovered(disk, kQuotaBytes);
  for (std::uint32_t attempt = 0; attempt < kBlockCount; ++attempt) {
    const std::optional<Block> block = recovered.take_due_block(kFuzzStartTime, kNever);
    if (block) recovered.remove_saved({block->header.id, 1});
  }
  RIDGELINE_CHECK(recovered.get_size_bytes() == 0 && disk.list_files().empty());
  RIDGELINE_CHECK(mutator.has_edits() || recovered.get_discarded_count() == 0);
}

}  // namespace ridgeline
