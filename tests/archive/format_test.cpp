#include <gmock/gmock.h>

#include "archive/archive_cluster.h"
#include "archive/extent_index.h"

namespace ridgeline::archive {
namespace {

// Appends a record of `block_count` blocks of `camera` to `file`.
void append_record(Bytes& file, CameraId camera, std::uint32_t block_count) {
  Record record{.offset = file.size()};
  Bytes media;
  for (std::uint32_t sequence = 0; sequence < block_count; ++sequence) {
    const Block block = make_block(camera, sequence);
    record.entries.push_back({block.header, static_cast<std::uint32_t>(block.media.size()),
                              compute_checksum(block.media.view()), StorageTime{-5s}});
    ByteWriter(media).write_bytes(block.media.view());
  }
  ByteWriter writer(file);
  writer.write_bytes(encode_directory(record).view());
  writer.write_bytes(media);
}

// Returns the camera of each intact block.
std::vector<CameraId> scan_cameras(const Bytes& file) {
  std::vector<CameraId> cameras;
  for (RecordScanner scanner = make_memory_scanner(SharedBytes(file)); !scanner.is_finished();) {
    for (const RecordEntry& entry : scanner.scan_next().value_or(Record{}).entries) {
      EXPECT_EQ(entry.header, make_block(entry.header.camera, entry.header.id.sequence).header);
      EXPECT_EQ(entry.stored_at, StorageTime{-5s});
      if (is_media_intact(ByteView(file).subspan(entry.media_offset, entry.media_size), entry.checksum)) {
        cameras.push_back(entry.header.camera);
      }
    }
  }
  return cameras;
}

TEST(ArchiveRecord, FlippedBitLosesOnlyItsOwnRecord) {
  Bytes file;
  append_record(file, 1, 1);
  const std::size_t first_record_bytes = file.size();
  append_record(file, 2, 2);
  ASSERT_THAT(scan_cameras(file), testing::ElementsAre(1, 2, 2));
  for (std::size_t offset = 0; offset < first_record_bytes; ++offset) {
    Bytes damaged = file;
    damaged[offset] ^= 1U << offset % 8;
    ASSERT_THAT(scan_cameras(damaged), testing::ElementsAre(2, 2)) << "offset " << offset;
  }
}

TEST(ArchiveRecord, TruncationKeepsWholeBlocks) {
  Bytes file;
  append_record(file, 1, 2);
  const std::size_t first_block_end = file.size() - make_block(1, 1).media.size();
  while (!file.empty()) {
    file.pop_back();
    ASSERT_EQ(scan_cameras(file).size(), file.size() >= first_block_end ? 1 : 0);
  }
}

TEST(ArchiveRecord, IsValidOnlyAtItsOwnOffset) {
  Bytes file;
  append_record(file, 1, 1);
  file.insert(file.begin(), 0);
  EXPECT_THAT(scan_cameras(file), testing::IsEmpty());
}

TEST(ArchiveRecord, IsFoundAfterLongDamageAtAnyAlignment) {
  for (std::size_t damaged_bytes = (256 << 10) - 8; damaged_bytes < (256 << 10) + 8; ++damaged_bytes) {
    Bytes file(damaged_bytes);
    append_record(file, 1, 1);
    EXPECT_THAT(scan_cameras(file), testing::ElementsAre(1));
  }
}

std::vector<ArchiveMessage> make_sample_messages() {
  const Block block = make_block(3, 4);
  const TimeRange times{kStartUtc, kStartUtc + 1h};
  return {Ping{MonotonicTime{5s}},
          Pong{MonotonicTime{5s}, true, false, true, 99, 1h},
          EpochReport{{{1, 2}, {3, 4}}},
          StoreRequest{block, 77},
          StoreReply{{{{1, 2}, 77}}, {{3, 4}}},
          ListRequest{9, 0, {1, 2}, times, true, 1s, 1000},
          ListReply{9, {true, true}, 5, {{4, kStartUtc, 100, true}}},
          FetchRequest{9, 0, {{1, 2}, {5, 9}}},
          FetchedBlock{9, block, 77, 3s},
          FetchEnd{9},
          TimelineRequest{9, 0, times},
          TimelineReply{9, {true, false}, kStartUtc, {times}, {times}},
          InventoryRequest{{1, 2}},
          InventoryReply{true, {1, 2}, {{3, {4, 5}}}},
          Announcement{{{3, {4, 5}}}},
          HoldRecord{9, {5, "Fire", "ann", kStartUtc, {1, 2}, times.begin, times.end}},
          HoldListRequest{9},
          HoldsEnd{9, true},
          PlacementNotice{5},
          ExpiryNotice{9},
          CameraClockReport{{{1, 2, MonotonicTime{3s}, MonotonicTime{4s}}}},
          DiskReport{{{"disk-1", true, false, true, 5, 6}}}};
}

TEST(ArchiveMessages, RoundTripAndRejectTruncationAndOtherVersions) {
  ASSERT_EQ(make_sample_messages().size(), std::variant_size_v<ArchiveMessage>);
  for (const ArchiveMessage& message : make_sample_messages()) {
    Message encoded = encode_message(message);
    EXPECT_EQ(encode_message(parse_message(encoded).value()).header, encoded.header);
    for (Message truncated = encoded; !truncated.header.empty();) {
      truncated.header.pop_back();
      EXPECT_FALSE(parse_message(truncated));
    }
    encoded.header[0] = 1;
    EXPECT_FALSE(parse_message(encoded));
  }
  EXPECT_THAT(encode_message(StoreReply{.durable = {{{1, 2}, 7}}}).header,
              testing::ElementsAre(3, 4, 1, 0, 0, 0, 1, 0, 0, 0, 2, 0, 0, 0, 0, 0, 0, 0, 7, 0, 0, 0, 0, 0, 0, 0, 0, 0,
                                   0, 0, 0, 0, 0, 0));
}

TEST(ArchiveMessages, MutatedMessagesLeaveNodeAndClientWorking) {
  ArchiveCluster cluster({.segment_bytes = 8192});
  cluster.store_blocks(0, 0, 50);
  Random random(3);
  const std::vector<ArchiveMessage> samples = make_sample_messages();
  for (int index = 0; index < 5000; ++index) {
    Message message = encode_message(samples[random.draw_index(samples.size())]);
    for (int count = 0; count < 2; ++count) message.header[random.draw_index(message.header.size())] = random();
    cluster.get_client(1).handle_message(cluster.get_time(), {Role::kArchive, 0}, message);
    cluster.get_gateway_endpoint(1).send({Role::kArchive, 0}, message);
    cluster.run_for(1ms);
  }
  EXPECT_GT(cluster.get_metric(0, "archive_messages_malformed_total"), 1000);
  EXPECT_EQ(cluster.read_blocks({}).sequences, make_sequences(0, 50));
}

TEST(ArchiveExtentIndex, BlockBoundsAreExactDespiteClockStepsAndAnyInsertionOrder) {
  Random random(5);
  std::vector<Extent> extents;
  UtcTime time = kStartUtc;
  for (BlockNumber number = 0; number < 200; ++number, time += 10s) {
    if (random.draw_bernoulli(0.05)) time += (static_cast<int>(random.draw_index(20)) - 10) * 10s;
    extents.push_back({.blocks = {number, number + 1}, .times = {time, time + 10s}, .file = number % 3 == 0 ? 1 : 2});
  }
  std::ranges::shuffle(extents, random);
  ExtentIndex index("", false);
  index.add_file({.number = 1}, extents);
  index.expire_file(1, {});
  for (int query = 0; query < 2000; ++query) {
    const UtcTime begin = kStartUtc + from_seconds(random.draw_uniform(-200, 2200));
    const TimeRange times{begin, begin + from_seconds(random.draw_uniform(1, 300))};
    BlockRange expected{kEndBlockNumber, 0};
    for (const Extent& extent : extents) {
      if (extent.file == 2 && extent.times.overlaps(times)) expected = compute_hull(expected, extent.blocks);
    }
    ASSERT_EQ(index.find_block_bounds(0, times), expected);
  }
}

TEST(ArchiveExtentIndex, RunsAreTheUnionOfTheExtentsAfterAnyChanges) {
  ExtentIndex index("", false);
  Random random(1);
  for (FileNumber file = 1; file < 500; ++file) {
    const BlockNumber begin = random.draw_index(300);
    index.add_file(
        {file}, std::array{Extent{0, {begin, begin + 1 + random.draw_index(12)}, {kStartUtc, kStartUtc + 1s}, file}});
    if (random.draw_bernoulli(0.7)) index.remove_files({{file - static_cast<FileNumber>(random.draw_index(30))}});
    std::vector<BlockRange> expected;
    index.visit_extents(0, BlockRange{}, [&](const Extent& extent) {
      if (expected.empty() || expected.back().end != extent.blocks.begin) expected.push_back(extent.blocks);
      expected.back().end = extent.blocks.end;
      return true;
    });
    std::vector<BlockRange> runs;
    while (const auto run = index.find_first_run(0, {runs.empty() ? 0 : runs.back().end})) runs.push_back(*run);
    ASSERT_EQ(runs, expected) << "after file " << file;
  }
}

TEST(ArchiveExtentIndex, KeyframesAreExactOrUnknown) {
  Random random(1);
  for (int round = 0; round < 200; ++round) {
    std::vector<Extent> extents;
    std::vector<std::pair<BlockNumber, UtcTime>> expected;
    const double keyframe_ratio = random.draw_unit() * random.draw_unit();
    UtcTime time = kStartUtc;
    for (std::uint32_t sequence = 1; sequence <= 200; ++sequence) {
      // The clock may step back by more than a block.
      time += from_seconds(random.draw_uniform(-0.03, 0.1));
      const BlockHeader header{.id = {kEpoch, sequence},
                               .capture_utc = time,
                               .duration = 20ms,
                               .is_keyframe = random.draw_bernoulli(keyframe_ratio)};
      add_to_extents(extents, {header, 5000}, 1, 0);
      if (header.is_keyframe) expected.emplace_back(header.id.to_number(), time);
    }
    ExtentIndex index("", false);
    index.add_file({1}, extents);
    std::vector<std::pair<BlockNumber, UtcTime>> found;
    for (const Extent& extent : index.list_file_extents(1)) {
      const std::vector<ListedBlock> keyframes = index.find_keyframes(extent).value();
      for (const ListedBlock& keyframe : keyframes) found.emplace_back(keyframe.number, keyframe.capture_utc);
    }
    ASSERT_EQ(found, expected) << "round " << round;

    const BlockNumber number = std::ranges::max(extents, {}, [](const Extent& extent) {
                                 return extent.blocks.end - extent.blocks.begin;
                               }).blocks.begin;
    index.add_file({2}, std::array{Extent{0, {number, number + 1}, {kStartUtc, kStartUtc + 1s}, 2}});
    EXPECT_FALSE(index.find_keyframes(index.find_extent_in_file(1, {0, number}).value()));
  }
}

TEST(ArchiveExtentIndex, NewerFileReplacesOverlappedBlocks) {
  ExtentIndex index("", false);
  index.add_file({.number = 1}, std::vector<Extent>{{.blocks = {10, 50}, .file = 1}});
  index.add_file({.number = 2}, std::vector<Extent>{{.blocks = {20, 30}, .file = 2}, {.blocks = {45, 60}, .file = 2}});
  std::vector<std::tuple<BlockNumber, BlockNumber, FileNumber>> extents;
  index.visit_extents(0, BlockRange{}, [&](const Extent& extent) {
    extents.emplace_back(extent.blocks.begin, extent.blocks.end, extent.file);
    return true;
  });
  EXPECT_THAT(extents, testing::ElementsAre(std::tuple(10, 20, 1), std::tuple(20, 30, 2), std::tuple(30, 45, 1),
                                            std::tuple(45, 60, 2)));
}

}  // namespace
}  // namespace ridgeline::archive
