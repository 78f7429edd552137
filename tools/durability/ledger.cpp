#include "durability/ledger.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "core/error.h"
#include "core/random.h"

namespace ridgeline::archive {

Block make_test_block(BlockKey key) {
  const BlockId id = BlockId::from_number(key.number);
  Random random(mix_seed(key.number, key.camera));
  Bytes media(1 + random.draw_index(2 * kMeanTestBlockBytes));
  std::ranges::generate(media, random);
  return {{.camera = key.camera,
           .id = id,
           .capture_utc = UtcTime{id.epoch * 1s + id.sequence * kTestBlockDuration},
           .duration = kTestBlockDuration,
           .frame_count = 1,
           .is_keyframe = id.sequence % 20 == 0},
          SharedBytes(std::move(media))};
}

std::string format_ledger_line(BlockKey key) { return fmt::format("{} {}\n", key.camera, key.number); }

std::map<CameraId, std::set<BlockNumber>> read_ledger(const std::filesystem::path& path) {
  std::map<CameraId, std::set<BlockNumber>> blocks;
  std::ifstream input(path);
  for (BlockKey key; input >> key.camera >> key.number;) blocks[key.camera].insert(key.number);
  if (!input.eof() || blocks.empty()) throw ConfigError("--ledger " + path.string() + " is absent, malformed or empty");
  return blocks;
}

}  // namespace ridgeline::archive
