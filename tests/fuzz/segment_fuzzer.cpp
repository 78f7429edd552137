// Boots an archive node's storage from mutated segment and chunk files, then indexes, compacts, scrubs and reads them.
#include "archive/block_lister.h"
#include "archive/inventory.h"
#include "archive/timeline_server.h"
#include "fuzz/support.h"
#include "testbed/simulator/simulated_file_system.h"

namespace ridgeline {
namespace {

using namespace archive;

constexpr CameraId kCameraCount = 2;
constexpr std::uint32_t kSequenceCount = 10;
const ArchiveConfig kConfig{.segment_bytes = 600, .scrub_period = 100ms};

// Enough calls to lay out, write and publish a chunk file.
void run_compaction_step(Storage& storage, MonotonicTime now) {
  for (int call_count = 0; call_count < 4; ++call_count) storage.run_maintenance(now);
}

// The last segments stay uncompacted.
SimulatedFileSystem::Snapshot write_files() {
  SimulatedFileSystem disk;
  DataFiles files(disk);
  Storage storage(kFuzzStartTime, files, kConfig, false);
  for (std::uint32_t sequence = 0; sequence < kSequenceCount; ++sequence) {
    const MonotonicTime now = kFuzzStartTime + sequence * 200ms;
    for (CameraId camera = 0; camera < kCameraCount; ++camera) {
      const auto [header, media] = make_fuzz_block(camera, sequence, now);
      storage.get_log().add_block(
          {header, static_cast<std::uint32_t>(media.size()), compute_checksum(media.view()), storage.get_time(now)},
          media);
    }
    storage.start_commit(now);
    storage.get_log().finish_commit(storage.get_time(now));
    if (sequence < 6) run_compaction_step(storage, now);
  }
  return disk.take_snapshot();
}

// Returns the number of blocks that can be read.
std::size_t read_all_blocks(Storage& storage) {
  std::size_t block_count = 0;
  for (const auto& [camera, blocks, age, is_held] :
       list_inventory(storage, {}, {}, 1, Placement(kConfig.archive_count)).ranges) {
    list_footage(storage.get_index().wait_for_index(), storage.get_store().list_log_extents(camera),
                 {.camera = camera});
    const ListRequest request{.camera = camera, .blocks = blocks, .times = {.begin = UtcTime{}}, .max_bytes = 1 << 20};
    for (const ListedBlock& listed : BlockLister(storage.get_store(), request).list_page().blocks) {
      const auto block = storage.get_store().find_first_block(camera, {listed.number, listed.number + 1});
      block_count += block && storage.get_store().read_media(*block) ? 1 : 0;
    }
  }
  storage.get_store().list_highest_epochs();
  return block_count;
}

}  // namespace

void run_fuzz_input(ByteView input) {
  static const SimulatedFileSystem::Snapshot original_files = write_files();
  SimulatedFileSystem disk;
  disk.restore_snapshot(original_files);
  Mutator mutator(input);
  mutate_files(disk, mutator);

  DataFiles files(disk);
  files.load_directory();
  Storage storage(kFuzzStartTime, files, kConfig, false);
  std::size_t block_count = 0;
  for (int step = 0; step <= 12; ++step) {
    run_compaction_step(storage, kFuzzStartTime + step * 20ms);
    if (step % 12 == 0) block_count = read_all_blocks(storage);
  }
  RIDGELINE_CHECK(mutator.has_edits() || block_count == kCameraCount * kSequenceCount);
}

}  // namespace ridgeline
