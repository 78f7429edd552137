#include "gateway/radio/block_assembler.h"

#include <gtest/gtest.h>

#include <thread>

#include "camera/outgoing_block.h"
#include "gateway/radio/block_decoder.h"
#include "wire/byte_mutations.h"

namespace ridgeline {
namespace {

using Outcome = BlockAssembler::Outcome;
using DecodedBlock = BlockAssembler::DecodedBlock;
constexpr MonotonicTime kNow{100s};
constexpr MonotonicTime kExpiryTime = kNow + BlockAssembler::kAssemblyLifetime;
constexpr CameraId kCamera = 2;
constexpr Key kCameraKey{9};
constexpr BlockId kBlockId{7, 3};
constexpr int kFrameCount = 3;
// Each flushed frame takes two symbols.
constexpr std::size_t kFrameBytes = 300;
constexpr std::size_t kSymbolSize = 256;

// Returns the payloads of the 6 source symbols, and then of 4 repair symbols.
std::vector<Bytes> make_payloads(const SealedBlockId& id = {.block = kBlockId}, CameraId camera = kCamera) {
  const BlockHeader header{.camera = camera, .id = id.block, .stream = id.stream};
  OutgoingBlock block({kCameraKey, {BootId{1}, id.attempt}, header, id.attempt, 0}, {kSymbolSize}, kNow);
  std::vector<Bytes> payloads;
  const auto sink = [&](const Symbol& symbol) { payloads.push_back(encode_symbol(symbol)); };
  for (std::uint16_t count = 1; count <= kFrameCount; ++count) {
    block.append_segment({make_random_bytes(kFrameBytes, count), count, count * 40ms, 0ms, count == kFrameCount}, 0,
                         {.is_flushed = true});
    block.send_due_symbols(kNow, false, sink);
    EXPECT_EQ(payloads.size(), 2U * count);
  }
  block.send_repair_symbols(4, sink);
  return payloads;
}

TEST(OutgoingBlockTest, TailOmitsTheFirstFramesUnlessTheyAreSentAgain) {
  OutgoingBlock block({kCameraKey, {BootId{1}, 0}, {.camera = kCamera, .id = kBlockId}, 0, 0}, {kSymbolSize}, kNow);
  for (std::uint16_t count = 1; count <= kFrameCount; ++count) {
    block.append_segment({make_random_bytes(kFrameBytes, count), count, count * 100ms, 0ms, count == kFrameCount}, 0,
                         {.is_flushed = true});
  }
  EXPECT_EQ(block.count_tail_symbols(), 4U);
  block.restart();
  EXPECT_EQ(block.count_tail_symbols(), 6U);
}

class BlockAssemblerTest : public testing::Test {
 protected:
  BlockAssemblerTest() { assembler.set_key(kCameraKey); }

  Outcome add_payload(const Bytes& payload, bool is_congested = false) {
    return assembler.add_symbol({kNow, is_congested, true}, decode_symbol(payload).value(), events);
  }
  void add_symbols(std::initializer_list<int> ids) {
    for (const int id : ids) EXPECT_EQ(add_payload(payloads[id]), Outcome::kAdded);
  }

  template <typename Event>
  std::vector<Event> list_events() {
    std::vector<Event> matches;
    for (const auto& event : events) {
      if (const Event* const match = std::get_if<Event>(&event)) matches.push_back(*match);
    }
    return matches;
  }

  std::vector<Bytes> payloads = make_payloads();
  BlockAssembler assembler{kCamera};
  BlockAssembler::Events events;
};

TEST_F(BlockAssemblerTest, DecodesOnceAndReportsEveryDistinctSymbol) {
  add_symbols({3, 0, 2, 4, 5});
  EXPECT_EQ(add_payload(payloads[2]), Outcome::kDuplicate);
  EXPECT_TRUE(events.empty());
  add_payload(payloads[6], true);
  add_symbols({9});
  ASSERT_EQ(list_events<DecodedBlock>().size(), 1U);
  EXPECT_EQ(list_events<DecodedBlock>()[0].block.media.size(), kFrameCount * kFrameBytes);
  EXPECT_EQ(assembler.get_memory_bytes(), 0U);
  assembler.sweep_assemblies(kExpiryTime - 1us, events);
  EXPECT_EQ(events.size(), 1U);
  assembler.sweep_assemblies(kExpiryTime, events);
  const ReceptionReport report = list_events<BlockAssembler::Summary>().at(0).report;
  EXPECT_EQ(report.sequence, kBlockId.sequence);
  EXPECT_EQ(report.received_count, 7);
  EXPECT_EQ(report.isolated_loss_count, 1);
  EXPECT_TRUE(report.is_congested);
}

TEST_F(BlockAssemblerTest, ReleasesAFrameWhenItAndAllEarlierOnesHaveArrived) {
  add_symbols({2, 3, 0});
  EXPECT_TRUE(events.empty());
  add_symbols({1});
  const std::vector<EarlyFrame> frames = list_events<EarlyFrame>();
  ASSERT_EQ(frames.size(), 2U);
  EXPECT_EQ(frames[1].get_index(), 1);
  EXPECT_EQ(copy_bytes(frames[1].record.view()), make_random_bytes(kFrameBytes, 2));
  add_symbols({7, 8});
  EXPECT_EQ(list_events<EarlyFrame>().size(), 2U);
  const SharedBytes media = list_events<DecodedBlock>().at(0).block.media;
  EXPECT_EQ(copy_bytes(media.view().last(kFrameBytes)), make_random_bytes(kFrameBytes, 3));
}

TEST_F(BlockAssemblerTest, AForgedSymbolYieldsNoFrameAndNoBlock) {
  payloads[3][kSymbolHeaderBytes] ^= 1;
  for (const Bytes& payload : payloads) add_payload(payload);
  EXPECT_EQ(list_events<EarlyFrame>().size(), 1U);
  EXPECT_TRUE(list_events<DecodedBlock>().empty());
}

TEST_F(BlockAssemblerTest, ReportsAStalledBlockOnlyOnceItIsKnownToBeClosed) {
  add_symbols({0, 1, 2});
  assembler.sweep_assemblies(kNow + 1s, events);
  EXPECT_TRUE(list_events<BlockAssembler::OverdueReport>().empty());
  add_payload(make_payloads({.block = kBlockId.get_successor()})[0]);
  assembler.sweep_assemblies(kNow + 1s, events);
  assembler.sweep_assemblies(kNow + 1050ms, events);
  const auto reports = list_events<BlockAssembler::OverdueReport>();
  ASSERT_EQ(reports.size(), 1U);
  ASSERT_EQ(reports[0].blocks.size(), 1U);
  EXPECT_EQ(reports[0].blocks[0].sequence, kBlockId.sequence);
  EXPECT_EQ(reports[0].blocks[0].received_count, 3);
}

TEST_F(BlockAssemblerTest, KeepsAttemptsAndStreamsSeparateAndSummarizesOnlyLiveMainBlocks) {
  add_symbols({1, 2, 3, 4, 5});
  add_payload(make_payloads({.block = kBlockId, .attempt = 1})[0]);
  add_payload(make_payloads({StreamKind::kSubstream, kBlockId})[0]);
  assembler.sweep_assemblies(kExpiryTime, events);
  EXPECT_EQ(events.size(), 1U);
  EXPECT_EQ(list_events<BlockAssembler::Summary>().size(), 1U);
}

TEST_F(BlockAssemblerTest, OnlyAVerifiedBlockSuppressesLateLiveSymbols) {
  add_symbols({0});
  assembler.sweep_assemblies(kExpiryTime, events);
  add_symbols({0, 1, 2, 3, 4, 5});
  assembler.sweep_assemblies(kExpiryTime, events);
  EXPECT_EQ(add_payload(payloads[0]), Outcome::kDuplicate);
  EXPECT_EQ(add_payload(make_payloads({.block = kBlockId, .attempt = 1})[0]), Outcome::kAdded);
}

TEST_F(BlockAssemblerTest, WithoutLinkRetriesCountsTheSymbolsOfADecodedBlockThatAFadeDelays) {
  assembler = BlockAssembler(kCamera, /*awaits_late_symbols=*/true);
  assembler.set_key(kCameraKey);
  add_symbols({0, 1, 2, 3, 4, 5});
  assembler.sweep_assemblies(kExpiryTime, events);
  add_symbols({6, 7, 8, 9});
  add_payload(make_payloads({.block = {kBlockId.epoch, kBlockId.sequence + 4}})[0]);
  assembler.sweep_assemblies(kExpiryTime, events);
  ASSERT_EQ(list_events<BlockAssembler::Summary>().size(), 1U);
  EXPECT_EQ(list_events<BlockAssembler::Summary>()[0].report.received_count, 10);
}

TEST_F(BlockAssemblerTest, ReportsHeavyLossOnlyOnceALaterBlockShowsThatTheSymbolsAreNotDelayed) {
  add_symbols({0, 9});
  assembler.sweep_assemblies(kNow + 2s, events);
  EXPECT_TRUE(list_events<BlockAssembler::HeavyLossReport>().empty());
  add_payload(make_payloads({.block = {kBlockId.epoch, kBlockId.sequence + 2}})[0]);
  assembler.sweep_assemblies(kNow + 2s, events);
  EXPECT_EQ(list_events<BlockAssembler::HeavyLossReport>().size(), 1U);
}

TEST_F(BlockAssemblerTest, BackfillOfManySmallBlocksDisplacesNeitherLiveBlocksNorItself) {
  constexpr std::uint32_t kBackfillCount = 1000;
  add_symbols({0, 1, 2});
  for (std::uint32_t sequence = 0; sequence < kBackfillCount; ++sequence) {
    for (const Bytes& payload : make_payloads({.block = {1, sequence}, .attempt = 1})) add_payload(payload);
  }
  add_symbols({3, 4, 5});
  for (const Bytes& payload : make_payloads({.block = kBlockId.get_successor()})) add_payload(payload);
  EXPECT_EQ(list_events<DecodedBlock>().size(), kBackfillCount + 2);
}

TEST_F(BlockAssemblerTest, RejectsAContradictingSymbolAndBoundsItsAssemblies) {
  add_symbols({0});
  EXPECT_EQ(add_payload(encode_symbol({.sealed_block = {.block = kBlockId}, .id = 1, .symbol_size = 48})),
            Outcome::kRejected);
  Outcome outcome{};
  for (std::uint32_t sequence = 0; sequence < 1000; ++sequence) {
    outcome = add_payload(encode_symbol({.sealed_block = {.block = {8, sequence}}, .symbol_size = 48}));
  }
  EXPECT_EQ(outcome, Outcome::kRejected);
  add_symbols({1});
}

TEST_F(BlockAssemblerTest, ASymbolWithAHighIdTakesOnlyItsOwnMemory) {
  add_payload(encode_symbol({{.block = kBlockId}, 0, 4095, kMaxSymbolBytes, 4096, Bytes(1, 1)}));
  EXPECT_EQ(assembler.get_memory_bytes(), kMaxSymbolBytes);
}

struct BlockCounter final : BlockDecoder::Listener {
  void handle_event(MonotonicTime /*now*/, const EarlyFrame& /*frame*/) override {}
  void handle_event(MonotonicTime /*now*/, const DecodedBlock& /*decoded*/) override { ++block_count; }
  void handle_event(MonotonicTime /*now*/, const BlockAssembler::Summary& /*summary*/) override {}
  void handle_event(MonotonicTime /*now*/, const BlockAssembler::OverdueReport& /*report*/) override {}
  int block_count = 0;
};

TEST(BlockDecoderTest, BoundsItsMemoryAtTheCostOfTheCameraThatHoldsTheMost) {
  constexpr CameraId kFloodingCamera = kCamera + BlockDecoder::kShardCount;
  BlockCounter counter;
  BlockDecoder decoder({.run_in_background = [](const std::function<void()>& task) { task(); }}, counter);
  decoder.set_camera_keys({{kFloodingCamera, {}}, {kCamera, kCameraKey}});
  const auto add_payload = [&](CameraId camera, const Bytes& payload) {
    decoder.add_symbol(kNow, {.header = {.endpoint = {Role::kCamera, camera}}, .payload = payload}, false);
  };
  const std::vector<Bytes> payloads = make_payloads();
  add_payload(kCamera, payloads[0]);
  for (std::uint32_t sequence = 1; sequence <= 80; ++sequence) {
    for (std::uint16_t id = 0; id < 4096; id += 2) {
      add_payload(kFloodingCamera, encode_symbol({{.block = {1, sequence}}, 0, id, kMaxSymbolBytes}));
    }
  }
  for (const Bytes& payload : payloads) add_payload(kCamera, payload);
  decoder.poll(kNow);
  std::map<std::string, double, std::less<>> metrics;
  decoder.visit_metrics([&](std::string_view name, double value) { metrics.emplace(name, value); });
  EXPECT_LE(metrics.at("decoder_memory_bytes"), BlockDecoder::kMaxMemoryBytes / BlockDecoder::kShardCount);
  EXPECT_GT(metrics.at("decoder_abandoned_blocks_total"), 0);
  EXPECT_EQ(counter.block_count, 1);
}

struct SequenceRecorder final : BlockDecoder::Listener {
  void handle_event(MonotonicTime /*now*/, const EarlyFrame& frame) override { record_header(frame.header); }
  void handle_event(MonotonicTime /*now*/, const DecodedBlock& decoded) override {
    record_header(decoded.block.header);
  }
  void handle_event(MonotonicTime /*now*/, const BlockAssembler::Summary& /*summary*/) override {}
  void handle_event(MonotonicTime /*now*/, const BlockAssembler::OverdueReport& /*report*/) override {}
  void record_header(const BlockHeader& header) { headers[header.camera].push_back(header); }

  std::map<CameraId, std::vector<BlockHeader>> headers;
};

TEST(BlockDecoderTest, ReportsTheBlocksOfOneBatchInCaptureOrder) {
  const BackgroundRunner run_inline = [](const std::function<void()>& task) { task(); };
  for (const BackgroundRunner& run_in_background : {BackgroundRunner{}, run_inline}) {
    SequenceRecorder recorder;
    BlockDecoder decoder({.run_in_background = run_in_background}, recorder);
    decoder.set_camera_keys({{kCamera, kCameraKey}});
    for (const BlockId block : {kBlockId.get_successor(), kBlockId}) {
      for (const Bytes& payload : make_payloads({.block = block}))
        decoder.add_symbol(kNow, {.header = {.endpoint = {Role::kCamera, kCamera}}, .payload = payload}, false);
    }
    decoder.poll(kNow);
    const std::vector<BlockHeader>& headers = recorder.headers[kCamera];
    ASSERT_EQ(headers.size(), 2U);
    EXPECT_EQ(headers[0].id, kBlockId);
    EXPECT_EQ(headers[1].id, kBlockId.get_successor());
  }
}

TEST(BlockDecoderTest, ParallelTasksReportWhatInlineDecodingDoes) {
  constexpr CameraId kCameraCount = 50;
  constexpr std::uint32_t kBlockCount = 4;
  std::map<CameraId, Key> keys;
  for (CameraId camera = 0; camera < kCameraCount; ++camera) keys[camera] = kCameraKey;
  std::vector<std::jthread> threads;
  std::size_t task_count = 0;
  const auto decode_blocks = [&](const BackgroundRunner& run_in_background) {
    SequenceRecorder recorder;
    BlockDecoder decoder({.run_in_background = run_in_background}, recorder);
    decoder.set_camera_keys(keys);
    for (std::uint32_t sequence = 0; sequence < kBlockCount; ++sequence) {
      const MonotonicTime now = kNow + sequence * 100ms;
      for (CameraId camera = 0; camera < kCameraCount; ++camera) {
        for (const Bytes& payload : make_payloads({.block = {1, sequence}}, camera)) {
          decoder.add_symbol(now, {.header = {.endpoint = {Role::kCamera, camera}}, .payload = payload}, true);
        }
      }
      // Waits only for every other batch, so that symbols also arrive while tasks run.
      decoder.poll(now);
      if (sequence % 2 == 0) continue;
      for (MonotonicTime time = now; time < now + 3ms; time += 1ms) {
        threads.clear();
        decoder.poll(time);
      }
    }
    return recorder.headers;
  };

  const auto expected_headers = decode_blocks({});
  ASSERT_EQ(expected_headers.size(), kCameraCount);
  EXPECT_EQ(expected_headers.at(0).size(), kBlockCount * kFrameCount);
  const auto run_on_new_thread = [&](std::function<void()> task) {
    ++task_count;
    threads.emplace_back(std::move(task));
  };
  EXPECT_EQ(decode_blocks(run_on_new_thread), expected_headers);
  EXPECT_GT(task_count, 2 * kBlockCount);
}

}  // namespace
}  // namespace ridgeline
