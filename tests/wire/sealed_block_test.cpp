#include "wire/sealed_block.h"

#include <gtest/gtest.h>

#include "wire/byte_mutations.h"

namespace ridgeline {
namespace {

constexpr Key kCameraKey{1};
constexpr std::uint16_t kFrameCount = 3;
constexpr std::size_t kFrameBytes = 40;
const BlockHeader kHeader{3,           {7, 9}, BootId{4}, MonotonicTime{5s},  UtcTime{6s},           120ms,
                          kFrameCount, true,   8,         GapCause::kNoRoute, StreamKind::kSubstream};
const SealedBlockId kId{kHeader.stream, kHeader.id, 0};

struct SealedBlock {
  Bytes bytes;
  Bytes media;
  // Where the header's segment and each frame's end, before any padding.
  std::vector<std::size_t> ends;
};

// The trailer is a segment of its own.
SealedBlock seal_block(std::size_t symbol_size = 1, std::uint64_t counter = 0) {
  BlockSealer sealer(kCameraKey, {kHeader.boot_id, counter}, kHeader, 0, kFrameBytes);
  SealedBlock block{.ends = {sealer.get_sealed().size()}};
  for (std::uint16_t count = 1; count <= kFrameCount; ++count) {
    const Bytes record = make_random_bytes(kFrameBytes, count);
    std::ranges::copy(record, std::back_inserter(block.media));
    sealer.append_segment({record, count, count * 40ms, (count - 1) * 41ms});
    block.ends.push_back(sealer.get_sealed().size());
    sealer.pad_symbol(symbol_size);
  }
  sealer.append_segment({{}, kFrameCount, kHeader.duration, 0ms, true});
  block.bytes = copy_bytes(sealer.get_sealed());
  return block;
}

std::optional<Block> open_block(ByteView sealed, const SealedBlockId& id = kId, CameraId camera = kHeader.camera) {
  return BlockOpener(kCameraKey, camera, id).open_block(sealed);
}

TEST(SealedBlockTest, YieldsEachFrameWithItsLastByteAndThenTheBlock) {
  const SealedBlock sealed = seal_block(64);
  BlockOpener opener(kCameraKey, kHeader.camera, kId);
  std::vector<EarlyFrame> frames;
  for (std::size_t size = 0; size < sealed.bytes.size(); ++size) {
    ASSERT_TRUE(opener.open_prefix(ByteView(sealed.bytes).first(size), frames));
    ASSERT_EQ(std::ssize(frames),
              std::count_if(sealed.ends.begin() + 1, sealed.ends.end(), [&](std::size_t end) { return end <= size; }));
  }
  const Block block = opener.open_block(sealed.bytes).value();
  EXPECT_EQ(block.header, kHeader);
  EXPECT_EQ(copy_bytes(block.media.view()), sealed.media);
  for (int index = 0; index < kFrameCount; ++index) {
    const EarlyFrame& frame = frames.at(index);
    EXPECT_EQ(frame.get_index(), index);
    EXPECT_EQ(frame.header.duration, (index + 1) * 40ms);
    EXPECT_EQ(frame.capture_offset, index * 41ms);
    EXPECT_EQ(copy_bytes(frame.record.view()), make_random_bytes(kFrameBytes, index + 1));
  }
  EXPECT_EQ(frames.back().record.data(), block.media.data() + 2 * kFrameBytes) << "the frame is a copy";
}

TEST(SealedBlockTest, RejectsEveryTruncationAndBitFlip) {
  const Bytes sealed = seal_block().bytes;
  for (const Bytes& mutation : list_mutations(sealed)) {
    ASSERT_EQ(open_block(mutation).has_value(), mutation.size() > sealed.size());
  }
}

TEST(SealedBlockTest, OpensOnlyForItsCameraStreamBlockAndAttempt) {
  const Bytes sealed = seal_block().bytes;
  EXPECT_TRUE(open_block(sealed));
  EXPECT_FALSE(open_block(sealed, kId, kHeader.camera + 1));
  EXPECT_FALSE(open_block(sealed, {StreamKind::kMain, kId.block, 0}));
  EXPECT_FALSE(open_block(sealed, {kId.stream, kId.block.get_successor(), 0}));
  EXPECT_FALSE(open_block(sealed, {kId.stream, kId.block, 1}));
}

TEST(SealedBlockTest, RejectsSegmentsThatAreRemovedReorderedOrFromAnotherSealing) {
  const SealedBlock sealed = seal_block();
  const auto find_end = [&](Bytes& bytes, int index) { return bytes.begin() + std::ptrdiff_t(sealed.ends[index]); };
  Bytes removed = sealed.bytes;
  removed.erase(find_end(removed, 1), find_end(removed, 2));
  Bytes reordered = sealed.bytes;
  std::rotate(find_end(reordered, 1), find_end(reordered, 2), find_end(reordered, 3));
  Bytes spliced = sealed.bytes;
  Bytes other = seal_block(1, 1).bytes;
  std::copy(find_end(other, 1), find_end(other, 2), find_end(spliced, 1));
  for (const Bytes& bytes : {removed, reordered, spliced}) {
    std::vector<EarlyFrame> frames;
    EXPECT_FALSE(BlockOpener(kCameraKey, kHeader.camera, kId).open_prefix(bytes, frames));
    EXPECT_EQ(frames.size(), 1U);
  }
}

TEST(SealedBlockTest, BoundsTheMediaSize) {
  for (const std::size_t size : {kMaxBlockBytes, kMaxBlockBytes + 1}) {
    BlockSealer sealer(kCameraKey, {}, kHeader, 0, size);
    sealer.append_segment({Bytes(size), 1, 1s, 0s, true});
    EXPECT_EQ(open_block(sealer.get_sealed()).has_value(), size == kMaxBlockBytes);
  }
}

}  // namespace
}  // namespace ridgeline
