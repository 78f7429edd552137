#include "archive/run_table.h"

namespace ridgeline::archive {

void RunTable::add_blocks(CameraId camera, BlockRange blocks) {
  // Also takes in the runs that it only touches.
  const BlockRange neighborhood{blocks.begin - std::min<BlockNumber>(blocks.begin, 1),
                                std::min(blocks.end, kEndBlockNumber - 1) + 1};
  while (const std::optional<BlockRange> run = find_first_run(camera, neighborhood)) {
    delete_run(camera, *run);
    blocks = {std::min(blocks.begin, run->begin), std::max(blocks.end, run->end)};
  }
  insert_run(camera, blocks);
}

void RunTable::remove_blocks(CameraId camera, BlockRange blocks) {
  while (const std::optional<BlockRange> run = find_first_run(camera, blocks)) {
    delete_run(camera, *run);
    insert_run(camera, {run->begin, blocks.begin});
    insert_run(camera, {blocks.end, run->end});
  }
}

std::optional<BlockRange> RunTable::find_first_run(CameraId camera, BlockRange blocks) {
  BlockRange run{0, 0};
  database_.execute("SELECT begin_block, end_block FROM runs WHERE camera = ? AND end_block > ? ORDER BY end_block",
                    {camera, to_column(blocks.begin)}, [&](SqliteDatabase::Row row) {
                      run = {to_block_number(row[0]), to_block_number(row[1])};
                      return false;
                    });
  return run.overlaps(blocks) ? std::optional(run) : std::nullopt;
}

void RunTable::insert_run(CameraId camera, BlockRange run) {
  if (run.is_empty()) return;
  database_.execute("INSERT INTO runs VALUES (?, ?, ?)", {camera, to_column(run.begin), to_column(run.end)});
}

void RunTable::delete_run(CameraId camera, BlockRange run) {
  database_.execute("DELETE FROM runs WHERE camera = ? AND end_block = ?", {camera, to_column(run.end)});
}

}  // namespace ridgeline::archive
