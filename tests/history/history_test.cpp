#include <gmock/gmock.h>

#include <csignal>

#include "media/frame_record.h"
#include "media/synthetic_source.h"
#include "support/json_lines.h"
#include "support/temporary_directory.h"
#include "testbed/history/history_observer.h"

namespace ridgeline {
namespace {

using nlohmann::json;

// Its number is 429496729600000017, which a double cannot hold.
constexpr BlockId kBlockId{100'000'000, 17};

// The node's clock is 500 s ahead of the test bed's, which reads 9 s.
class OffsetClock : public HistoryClock {
  [[nodiscard]] Duration get_testbed_time() const override { return 9s; }
  [[nodiscard]] Duration to_testbed_time(BootId /*boot_id*/, MonotonicTime time) const override {
    return time - MonotonicTime{500s};
  }
};

Block make_block() {
  return {{.camera = 3,
           .id = kBlockId,
           .capture_time = MonotonicTime{508s},
           .capture_utc = UtcTime{55us},
           .duration = 200ms,
           .frame_count = 6,
           .is_keyframe = true},
          SharedBytes(Bytes{'a', 'b', 'c'})};
}

class HistoryTest : public testing::Test {
 protected:
  HistoryTest() { prepare_output_directory(directory_.get_path()); }

  HistoryWriter make_writer(HistoryMode mode) { return {directory_.get_path(), "node", mode}; }
  [[nodiscard]] std::filesystem::path get_path() const { return directory_.get_path() / "history/node.jsonl"; }
  [[nodiscard]] json read_events() const { return read_json_lines(get_path()); }

  TemporaryDirectory directory_;
};

TEST_F(HistoryTest, ObserverRecordsEveryNodeEventInTestbedTime) {
  HistoryWriter writer = make_writer(HistoryMode::kUnbuffered);
  const OffsetClock clock;
  HistoryObserver observer({Role::kCamera, 3}, writer, clock);
  observer.on_captured_without_epoch(make_block());
  observer.on_captured(make_block());
  observer.on_sent(kBlockId, 32, 36, false);
  observer.on_received(4, {0, 1}, 35);
  observer.on_decoded(4, {0, 1});
  observer.on_released(4, {0, 1});
  observer.on_durable(4, {0, 1});
  observer.on_saved(4, {0, 1});

  // The digest is XXH3-64 of "abc".
  EXPECT_EQ(read_events(), R"([
    {"event":"captured_without_epoch","time_us":9000000,"camera":3,"capture_us":8000000,"duration_us":200000,
     "bytes":3,"frames":6,"keyframe":true,"digest":"78af5f94892f3950"},
    {"event":"captured","time_us":9000000,"camera":3,"block":429496729600000017,"capture_us":8000000,
     "duration_us":200000,"bytes":3,"frames":6,"keyframe":true,"digest":"78af5f94892f3950"},
    {"event":"sent","time_us":9000000,"camera":3,"block":429496729600000017,"source_symbols":32,"symbols":36,
     "shed":false},
    {"event":"received","time_us":9000000,"gateway":3,"camera":4,"block":1,"symbols":35},
    {"event":"decoded","time_us":9000000,"gateway":3,"camera":4,"block":1},
    {"event":"released","time_us":9000000,"gateway":3,"camera":4,"block":1},
    {"event":"durable","time_us":9000000,"archive":3,"camera":4,"block":1},
    {"event":"saved","time_us":9000000,"camera":4,"block":1}])"_json);
}

TEST_F(HistoryTest, TestReaderOmitsALineThatIsStillBeingWritten) {
  for (const char* partial_line : {"      ", R"(  {"event":"sa)"}) {
    std::ofstream(get_path()) << "{}\n" << partial_line;
    EXPECT_EQ(read_events(), "[{}]"_json);
  }
}

TEST_F(HistoryTest, CaptureHasEachFramesOffsetAndDigest) {
  std::array<Bytes, 2> records;
  append_frame_record({.decode_ticks = 90'000, .data = SharedBytes(Bytes{1, 2})}, records[0]);
  append_frame_record({.decode_ticks = 99'000, .data = SharedBytes(Bytes{3})}, records[1]);
  Bytes media = records[0];
  media.insert(media.end(), records[1].begin(), records[1].end());
  Block block{make_block().header, SharedBytes(std::move(media))};
  block.header.stream = StreamKind::kSubstream;
  make_writer(HistoryMode::kBuffered).write_captured(1s, block, 0s);

  const json event = read_events().at(0);
  EXPECT_EQ(event["event"], "captured_substream");
  EXPECT_EQ(event["frame_offsets_us"], json({0, 100'000}));
  EXPECT_EQ(event["frame_digests"], json({compute_frame_digest(records[0]), compute_frame_digest(records[1])}));
}

TEST_F(HistoryTest, CaptureHasTheSourcesTrueTimesWhateverIngestClaims) {
  SyntheticSource source({.frame_rate = 10});
  Bytes media;
  for (const Duration time : {503'000ms, 503'100ms}) {
    VideoFrame frame = source.read_frame(MonotonicTime{time}).value().frame;
    frame.decode_ticks = frame.presentation_ticks = 0;
    append_frame_record(frame, media);
  }
  HistoryWriter writer = make_writer(HistoryMode::kUnbuffered);
  HistoryObserver({Role::kCamera, 3}, writer, OffsetClock())
      .on_captured({make_block().header, SharedBytes(std::move(media))});

  const json event = read_events().at(0);
  EXPECT_EQ(event["capture_us"], 3'000'000);
  EXPECT_EQ(event["frame_offsets_us"], json({0, 100'000}));
}

TEST_F(HistoryTest, WritesViewerAndTestbedEvents) {
  HistoryWriter writer = make_writer(HistoryMode::kBuffered);
  writer.write_interval(1us, {10us, 70us, {60, 61}, {59}, 400, true, 0, 2, 3, UtcTime{77us}});
  writer.write_reachable(2us, 3, false);
  writer.write_fault(3us, "kill", std::vector<NodeId>{{Role::kRelay, 17}, {Role::kArchive, 2}}, true);
  writer.write_subscribed(4us, 5, 3);
  writer.write_primed(5us, 5, make_block());
  writer.write_delivered(6us, 5, make_block(), 44us);
  writer.write_missing(7us, 5, 3, {0, 18}, std::nullopt, GapCause::kNoRoute);
  writer.write_missing(8us, 5, 3, {0, 18}, BlockId{0, 19}, GapCause::kRadioLoss);
  writer.write_unsubscribed(9us, 5, 3);
  writer.write_read_back(10us, make_block());
  writer.write_finished(11us, 9us, {2us, 7});
  writer.flush();

  EXPECT_EQ(read_events(), R"([
    {"event":"interval","time_us":1,"start_us":10,"end_us":70,"recording_viewers":[60,61],"slow_viewers":[59],
     "version":1,"camera_count":400,"simulated":true,"link_retry_limit":0,"gateway_count":2,"archive_count":3,
     "origin_utc_us":77},
    {"event":"reachable","time_us":2,"camera":3,"reachable":false},
    {"event":"fault","time_us":3,"action":"kill","nodes":["relay:17","archive:2"],"undo":true},
    {"event":"subscribed","time_us":4,"viewer":5,"camera":3},
    {"event":"primed","time_us":5,"viewer":5,"camera":3,"block":429496729600000017,"digest":"78af5f94892f3950"},
    {"event":"delivered","time_us":6,"viewer":5,"camera":3,"block":429496729600000017,"digest":"78af5f94892f3950",
     "age_us":44,"capture_utc_us":55},
    {"event":"missing","time_us":7,"viewer":5,"camera":3,"first_block":18,"last_block":null,"cause":"no_route"},
    {"event":"missing","time_us":8,"viewer":5,"camera":3,"first_block":18,"last_block":19,"cause":"radio_loss"},
    {"event":"unsubscribed","time_us":9,"viewer":5,"camera":3},
    {"event":"read_back","time_us":10,"camera":3,"block":429496729600000017,"digest":"78af5f94892f3950",
     "capture_utc_us":55},
    {"event":"finished","time_us":11,"drain_end_us":9,"retention_start_us":2,"retention_bytes":7}])"_json);
}

TEST_F(HistoryTest, KilledRecorderLosesNothingAndRestartedOneAppends) {
  const auto write_and_crash = [&] {
    HistoryWriter writer = make_writer(HistoryMode::kUnbuffered);
    writer.write_saved(1us, 0, kBlockId);
    std::raise(SIGKILL);
  };
  EXPECT_EXIT(write_and_crash(), testing::KilledBySignal(SIGKILL), "");
  make_writer(HistoryMode::kUnbuffered).write_saved(2us, 0, kBlockId);

  const json events = read_events();
  ASSERT_EQ(events.size(), 2);
  EXPECT_EQ(events[0]["time_us"], 1);
  EXPECT_EQ(events[1]["time_us"], 2);
}

TEST_F(HistoryTest, NoUnbufferedLineCrossesAPageBoundary) {
  Block block = make_block();
  block.header.camera = kMaxNodeIndex;
  for (int boot = 0; boot < 20; ++boot) {
    HistoryWriter writer = make_writer(HistoryMode::kUnbuffered);
    for (int index = 0; index < 37; ++index) writer.write_captured(24h * index * boot * 30, block, 24h * 21'000);
  }
  std::ifstream file(get_path());
  std::size_t offset = 0;
  for (std::string line; std::getline(file, line); offset += line.size() + 1) {
    ASSERT_EQ((offset + line.find('{')) / 4096, (offset + line.size()) / 4096) << line;
  }
  EXPECT_EQ(read_events().size(), 20 * 37);
}

TEST_F(HistoryTest, BufferedWriterKeepsOrderAcrossFlushes) {
  constexpr int kLineCount = 5000;
  {
    HistoryWriter writer = make_writer(HistoryMode::kBuffered);
    for (int index = 0; index < kLineCount; ++index) writer.write_saved(Duration{index}, 0, kBlockId);
    EXPECT_GT(std::filesystem::file_size(get_path()), 0);
  }
  const json events = read_events();
  ASSERT_EQ(events.size(), kLineCount);
  for (int index = 0; index < kLineCount; ++index) ASSERT_EQ(events[index]["time_us"], index);
}

TEST_F(HistoryTest, NewRunRemovesOnlyEarlierHistoryAndReport) {
  make_writer(HistoryMode::kBuffered).write_saved(1us, 0, kBlockId);
  std::ofstream(directory_.get_path() / "report.json") << "{}";
  std::ofstream(directory_.get_path() / "history/notes.txt") << "kept";
  prepare_output_directory(directory_.get_path());
  EXPECT_FALSE(std::filesystem::exists(get_path()));
  EXPECT_FALSE(std::filesystem::exists(directory_.get_path() / "report.json"));
  EXPECT_TRUE(std::filesystem::exists(directory_.get_path() / "history/notes.txt"));
}

TEST_F(HistoryTest, WriteErrorNamesTheFile) {
  HistoryWriter writer(directory_.get_path() / "absent", "node", HistoryMode::kUnbuffered);
  EXPECT_THAT([&] { writer.write_saved(1us, 0, kBlockId); },
              testing::ThrowsMessage<std::system_error>(testing::HasSubstr("absent/history/node.jsonl")));
}

}  // namespace
}  // namespace ridgeline
