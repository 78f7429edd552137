#include "testbed/simulator/stored_bytes.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "media/frame_record.h"
#include "media/synthetic_source.h"

namespace ridgeline {
namespace {

Bytes record_frames(DataRate bitrate, int frame_count) {
  SyntheticSource source({.bitrate = bitrate});
  Bytes media;
  for (MonotonicTime now; frame_count > 0; now += 10ms) {
    const std::optional<CapturedFrame> captured = source.read_frame(now);
    if (!captured) continue;
    append_frame_record(captured->frame, media);
    --frame_count;
  }
  return media;
}

TEST(StoredBytes, HoldsSyntheticVideoInAFewBytesPerFrame) {
  const Bytes media = record_frames({3'000'000}, 30);
  const StoredBytes stored{SharedBytes(media)};
  EXPECT_LT(stored.get_memory_bytes(), 30 * 64);
  EXPECT_TRUE(std::ranges::equal(stored.load_bytes().view(), media));
}

TEST(StoredBytes, ReturnsEverySliceOfDamagedVideoExactly) {
  Random random(1);
  for (int trial = 0; trial < 300; ++trial) {
    Bytes media = record_frames({trial % 2 == 0 ? 20'000 : 400'000}, 8);
    media.erase(media.begin(), media.begin() + static_cast<int>(random.draw_index(40)));
    for (int count = trial % 5; count > 0; --count) media[random.draw_index(media.size())] ^= 1;
    const std::size_t offset = random.draw_index(media.size());
    const std::size_t size_bytes = random.draw_index(media.size() - offset + 1);
    const StoredBytes tail = StoredBytes(SharedBytes(media)).slice(offset, media.size() - offset);
    ASSERT_TRUE(
        std::ranges::equal(tail.slice(0, size_bytes).load_bytes().view(), ByteView(media).subspan(offset, size_bytes)));
    ASSERT_TRUE(std::ranges::equal(tail.slice(size_bytes, tail.size() - size_bytes).load_bytes().view(),
                                   ByteView(media).subspan(offset + size_bytes)));
  }
}

}  // namespace
}  // namespace ridgeline
