// Exports and snapshots across pages, gaps, clock steps and changes of the archive.
#include <fmt/format.h>

#include <fstream>

#include "gateway/http/utc_text.h"
#include "http/server_fixture.h"
#include "wire/block_header.h"

namespace ridgeline {
namespace {

using testing::HasSubstr;

const std::string kLargeFrames = kH264 + " -qp 0 -vf noise=alls=20";

class ArchiveReadTest : public ServerFixture {
 protected:
  void SetUp() override { start_cluster(1, 3); }

  // 20 MB of keyframe blocks, which is more than the socket buffers and the pages in transit hold.
  std::vector<Block> make_large_footage() {
    std::vector<Block> blocks(60, make_blocks(4, "640x360", kLargeFrames)[0]);
    for (std::uint32_t index = 0; index < blocks.size(); ++index) {
      blocks[index].header.id.sequence = index;
      blocks[index].header.boot_id = BootId{index + 2};
      blocks[index].header.capture_utc += index * 200ms;
    }
    return blocks;
  }

  // Calls `change_archive` after the response's first bytes. Returns whether the final chunk arrives.
  bool is_download_terminated(const std::string& target, const std::function<void()>& change_archive) {
    RawConnection connection(get_url(), /*receive_buffer_bytes=*/65536);
    connection.write_text(fmt::format("GET {}&token={} HTTP/1.1\r\n\r\n", target, kViewerToken));
    EXPECT_THAT(connection.read_until([](const std::string& text) { return !text.empty(); }), HasSubstr("200 OK"));
    change_archive();
    return connection.read_to_end().ends_with("\r\n0\r\n\r\n");
  }

  // Damages every copy of every block of make_large_footage().
  void corrupt_archive_files() {
    constexpr std::uintmax_t kStrideBytes = 100'000;
    for (const char* name : {"archive0", "archive1", "archive2"}) {
      for (const auto& entry : std::filesystem::recursive_directory_iterator(get_path(name))) {
        std::error_code error;
        const std::uintmax_t size_bytes = entry.file_size(error);
        if (error || size_bytes < (1 << 20)) continue;
        std::fstream file(entry.path(), std::ios::in | std::ios::out | std::ios::binary);
        for (std::uintmax_t offset = kStrideBytes; offset + kStrideBytes < size_bytes; offset += kStrideBytes)
          file.seekp(static_cast<std::streamoff>(offset)) << "damage";
      }
    }
  }

  HttpResponse get_snapshot(UtcTime time) { return send_get(kCameraPath + "/snapshot.jpg?at=" + format_utc(time)); }
  HttpResponse get_latest_snapshot(int max_age_s) {
    return send_get(fmt::format("{}/snapshot.jpg?max_age_s={}", kCameraPath, max_age_s));
  }
  // The last of `blocks` was captured `age` ago.
  void archive_recent_blocks(const std::vector<Block>& blocks, Duration age = 0s) {
    gateways[0]->report_capture_time(blocks.back().header, gateways[0]->clock.get_now() - age);
    archive_blocks(blocks);
  }
  // From kFootageStart to now, once the gateway has confirmed its time.
  Duration get_confirmed_offset() {
    const auto find_utc = [&](MonotonicTime now) { return gateways[0]->gateway.find_confirmed_utc(now); };
    EXPECT_TRUE(wait_until([&] { return gateways[0]->call(find_utc).has_value(); }));
    return gateways[0]->call(find_utc).value() - kFootageStart;
  }
};

TEST_F(ArchiveReadTest, ExportKeepsALeadInOfSeveralPages) {
  archive_blocks(make_blocks(60, "640x360", kLargeFrames + ":allf=t -g 60"));
  const HttpResponse response = send_get(make_range_target("export.ts", 1700ms, 2s));
  EXPECT_GT(response.body().size(), 3 << 20);
  EXPECT_EQ(hash_video(response.body()), hash_pictures("source.mp4"));
  EXPECT_EQ(response["Ridgeline-Gap-Count"], "0");
}

TEST_F(ArchiveReadTest, IncompleteExportFailsIfNoArchiveNodeAnswers) {
  archive_blocks(make_large_footage());
  EXPECT_FALSE(is_download_terminated(make_range_target("export.zip", 0s, 1h) + "&allow_incomplete=true",
                                      [&] { archives.clear(); }));
}

TEST_F(ArchiveReadTest, IncompleteExportFailsIfItLacksFootageThatItsHeadersAnnounced) {
  archive_blocks(make_large_footage());
  EXPECT_FALSE(is_download_terminated(make_range_target("export.ts", 0s, 1h) + "&allow_incomplete=true",
                                      [&] { archives.clear(); }));
}

TEST_F(ArchiveReadTest, IncompleteExportFailsIfItsSecondPassHasAnotherHash) {
  archive_blocks(make_large_footage());
  EXPECT_FALSE(is_download_terminated(make_range_target("export.ts", 0s, 1h) + "&allow_incomplete=true",
                                      [&] { corrupt_archive_files(); }));
}

TEST_F(ArchiveReadTest, ExportOmitsFootageThatIsBackfilledAfterItsHeaders) {
  const std::vector<Block> blocks = make_large_footage();
  archive_blocks(concatenate(slice(blocks, 0, 55), slice(blocks, 58, 60)));
  const std::string target = make_range_target("export.ts", 0s, 1h);
  const std::string expected = send_get(target).body();
  RawConnection connection(get_url(), /*receive_buffer_bytes=*/65536);
  connection.start_stream(target);
  archive_blocks(slice(blocks, 55, 58));
  EXPECT_TRUE(connection.read_to_end() == expected);
}

TEST_F(ArchiveReadTest, GopWithoutItsKeyframeYieldsNoEarlierVideo) {
  const std::vector<Block> blocks = make_blocks(60);
  archive_blocks(concatenate(slice(blocks, 0, 3), slice(blocks, 10, 18)));
  const Duration time = blocks[10].header.capture_utc - kFootageStart + 10ms;
  EXPECT_EQ(get_snapshot(kFootageStart + time).result_int(), 404);
  EXPECT_EQ(send_get(make_range_target("export.ts", time, time + 50ms)).result_int(), 404);
  EXPECT_EQ(hash_video(send_get(make_range_target("export.ts", time, 2s)).body()),
            slice(hash_pictures("source.mp4"), 40, 60));
}

TEST_F(ArchiveReadTest, SnapshotInAGapIsNotALaterPicture) {
  archive_blocks(make_blocks(20));
  EXPECT_EQ(get_snapshot(kFootageStart - 500ms).result_int(), 404);
  // A client may have rounded the start of the footage down.
  EXPECT_EQ(get_snapshot(kFootageStart - 1ms).result_int(), 200);
}

TEST_F(ArchiveReadTest, SnapshotAtTheEdgeOfAGapIsNotOfTheAdjacentGop) {
  std::vector<Block> blocks = make_blocks(30);
  // A hole of 50 ms between consecutive blocks is no gap.
  blocks[0].header.duration -= 50ms;
  archive_blocks(concatenate(slice(blocks, 0, 3), slice(blocks, 6, 9)));
  EXPECT_EQ(get_snapshot(blocks[1].header.capture_utc - 20ms).result_int(), 200);
  EXPECT_EQ(get_snapshot(blocks[3].header.capture_utc + 20ms).result_int(), 404);
  EXPECT_EQ(get_snapshot(blocks[6].header.capture_utc - 20ms).result_int(), 404);
}

TEST_F(ArchiveReadTest, SnapshotInAShortGapBetweenConsecutiveBlocksHasNoFootage) {
  std::vector<Block> blocks = make_blocks(20);
  for (std::size_t index = 3; index < blocks.size(); ++index) blocks[index].header.capture_utc += 150ms;
  archive_blocks(blocks);
  EXPECT_EQ(get_snapshot(blocks[3].header.capture_utc - 170ms).result_int(), 200);
  EXPECT_EQ(get_snapshot(blocks[3].header.capture_utc - 75ms).result_int(), 404);
}

TEST_F(ArchiveReadTest, SnapshotAtAKeyframesTimeIsThatKeyframeEvenIfThePreviousBlockOverlapsIt) {
  std::vector<Block> blocks = make_blocks(20);
  blocks[2].header.duration += 5ms;
  archive_blocks(blocks);
  const UtcTime time = blocks[3].header.capture_utc;
  EXPECT_EQ(parse_utc(get_snapshot(time)["Ridgeline-Capture-Time"]), time);
  EXPECT_EQ(parse_utc(get_snapshot(time - 1ms)["Ridgeline-Capture-Time"]), kFootageStart);
}

TEST_F(ArchiveReadTest, TimeLapseContinuesAfterFootageThatIsDatedAhead) {
  const std::vector<Block> blocks = make_blocks(10);
  std::uint32_t epoch = 0;
  for (const Duration shift : {0s, 2s, 600s, 6s, 8s}) archive_blocks(move_to_epoch(blocks, ++epoch, shift));
  const Json manifest = parse_body(send_get(make_range_target("export.json", 0s, 1h) + "&time_lapse_s=2"));
  EXPECT_EQ(manifest["picture_times"].size(), 5);
}

TEST_F(ArchiveReadTest, LatestSnapshotIsNotAgedByADateFromBeforeAClockStep) {
  const std::vector<Block> blocks = make_blocks(20);
  const Duration now = get_confirmed_offset();
  archive_recent_blocks(move_to_epoch(blocks, 1, now - 10s));
  EXPECT_EQ(get_latest_snapshot(300).result_int(), 200);
  archive_recent_blocks(move_to_epoch(blocks, 2, now + 1h));
  EXPECT_EQ(get_latest_snapshot(300).result_int(), 503);
}

TEST_F(ArchiveReadTest, LatestSnapshotIsAtLeastAsOldAsTheLastLiveBlock) {
  Block block = make_blocks(4)[0];
  block = move_to_epoch({block}, 1, get_confirmed_offset() + 2s)[0];
  gateways[0]->report_capture_time(block.header, gateways[0]->clock.get_now());
  gateways[0]->inject_live_block(block);
  std::this_thread::sleep_for(2500ms);
  EXPECT_EQ(get_latest_snapshot(2).result_int(), 503);
}

// The clocks have stepped back by 4 s, and the camera's blocks have since been too late to be live.
TEST_F(ArchiveReadTest, LatestSnapshotAfterTheLastLiveBlockIsAgedByItsDistanceFromThatBlock) {
  const std::vector<Block> blocks = move_to_epoch(make_blocks(4), 1, get_confirmed_offset() + 4s);
  gateways[0]->report_capture_time(blocks[0].header, gateways[0]->clock.get_now());
  gateways[0]->inject_live_block(blocks[0]);
  const MonotonicTime live_time = gateways[0]->clock.get_now();
  Block late = blocks[0];
  late.header.id.sequence += 5;
  late.header.capture_utc += 1s;
  late.header.capture_time += 1s;
  std::this_thread::sleep_for(5500ms);
  archive_blocks({late});
  const Duration true_age = gateways[0]->clock.get_now() - live_time - 1s;
  const HttpResponse response = get_latest_snapshot(300);
  ASSERT_EQ(response.result_int(), 200);
  EXPECT_GE(std::stoi(response["Ridgeline-Age-Ms"]) * 1ms, true_age - 200ms);
}

TEST_F(ArchiveReadTest, TimeLapseHasTheLastIntervalBeforeAGapAndBeforeTheEnd) {
  // The archive's spacing of 9.75 s selects 0, 19 and 100, 119, and hides the keyframes after them.
  const std::vector<Block> blocks = make_blocks(1);
  std::uint32_t epoch = 0;
  for (const Duration shift : {0s, 19s, 21s, 100s, 119s, 121s}) archive_blocks(move_to_epoch(blocks, ++epoch, shift));
  const std::string query = "&time_lapse_s=20";
  const Json manifest = parse_body(send_get(make_range_target("export.json", 0s, 1h) + query));
  std::vector<Duration> times;
  for (const Json& time : manifest["picture_times"]) times.push_back(parse_utc(time).value() - kFootageStart);
  EXPECT_THAT(times, testing::ElementsAre(0s, 21s, 100s, 121s));
  EXPECT_EQ(hash_video(send_get(make_range_target("export.mp4", 0s, 1h) + query).body()).size(), 4);
}

TEST_F(ArchiveReadTest, TimeLapseOfALongIntervalHasOnePictureInEachDespiteAGopThatDoesNotDivideIt) {
  const std::vector<Block> blocks = make_blocks(1);
  for (std::uint32_t index = 0; index < 47; ++index) archive_blocks(move_to_epoch(blocks, index + 1, index * 13s));
  const Json manifest = parse_body(send_get(make_range_target("export.json", 0s, 1h) + "&time_lapse_s=60"));
  std::vector<std::int64_t> intervals;
  for (const Json& time : manifest["picture_times"])
    intervals.push_back((parse_utc(time).value() - kFootageStart) / 1min);
  EXPECT_THAT(intervals, testing::ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 8, 9));
}

TEST_F(ArchiveReadTest, BothMomentsOfAClockStepStartAtAKeyframeBeforeBegin) {
  std::vector<Block> blocks = make_blocks(120);
  for (std::size_t index = 18; index < blocks.size(); ++index) blocks[index].header.capture_utc -= 2s;
  archive_blocks(blocks);
  const Hashes source = hash_pictures("source.mp4");
  const std::string target = make_range_target("export.mp4", 1200ms, 1990ms);
  EXPECT_EQ(hash_video(send_get(target).body()), slice(source, 30, 60));
  EXPECT_EQ(hash_video(send_get(target + "&part=2").body()), slice(source, 90, 120));
}

// As after a step back of 3 s, if no gateway has had a live block of the camera since its start.
TEST_F(ArchiveReadTest, LatestSnapshotOfACameraThatWasNeverLiveKeepsItsAge) {
  const std::vector<Block> blocks = make_blocks(4);
  const Duration offset = get_confirmed_offset();
  archive_recent_blocks(move_to_epoch(blocks, 1, offset + 3s));
  const MonotonicTime saved_time = gateways[0]->clock.get_now();
  HttpResponse response;
  Duration true_age{};
  ASSERT_TRUE(wait_until([&] {
    true_age = gateways[0]->clock.get_now() - saved_time;
    return (response = get_latest_snapshot(300)).result_int() == 200;
  }));
  EXPECT_GE(std::stoi(response["Ridgeline-Age-Ms"]) * 1ms, true_age - 1s);
}

// The clocks step back by 2 s after the capture, and the block reaches the archive 2.5 s late.
TEST_F(ArchiveReadTest, LatestSnapshotOfACameraThatWasNeverLiveIncludesItsDelayAfterAClockStep) {
  const std::vector<Block> blocks = make_blocks(4);
  const Duration offset = get_confirmed_offset();
  const MonotonicTime capture_time = gateways[0]->clock.get_now();
  std::this_thread::sleep_for(2500ms);
  archive_recent_blocks(move_to_epoch(blocks, 1, offset + 2s), gateways[0]->clock.get_now() - capture_time);
  const HttpResponse response = get_latest_snapshot(300);
  const Duration true_age = gateways[0]->clock.get_now() - capture_time;
  ASSERT_EQ(response.result_int(), 200);
  EXPECT_GE(std::stoi(response["Ridgeline-Age-Ms"]) * 1ms, true_age - 1s);
}

TEST_F(ArchiveReadTest, LatestSnapshotIsAgedByItsCamerasClockOrRefused) {
  std::vector<Block> blocks = make_blocks(4);
  blocks = move_to_epoch(blocks, 1, get_confirmed_offset() - 10s);
  archive_blocks(blocks);
  EXPECT_EQ(get_latest_snapshot(7200).result_int(), 503);
  // The clocks have stepped back by an hour.
  gateways[0]->report_capture_time(blocks[0].header, gateways[0]->clock.get_now() - 1h);
  EXPECT_EQ(get_latest_snapshot(300).result_int(), 503);
  const HttpResponse response = get_latest_snapshot(7200);
  ASSERT_EQ(response.result_int(), 200);
  EXPECT_GE(std::stoi(response["Ridgeline-Age-Ms"]) * 1ms, 1h);
}

TEST_F(ArchiveReadTest, EstimatedDatesAreMarkedAndGiveNoAge) {
  std::vector<Block> blocks = make_blocks(20);
  const Duration offset = get_confirmed_offset() - 10s;
  archive_blocks(blocks);
  for (Block& block : blocks) mark_date_as_estimated(block.header);
  archive_recent_blocks(move_to_epoch(blocks, blocks[0].header.id.epoch + 1, offset));
  for (const bool is_estimated : {false, true}) {
    const Duration begin = is_estimated ? offset : 0s;
    const std::string_view expected = is_estimated ? "true" : "false";
    EXPECT_EQ(std::string(get_snapshot(kFootageStart + begin + 100ms)["Ridgeline-Dates-Estimated"]), expected);
    EXPECT_EQ(std::string(send_get(make_range_target("export.ts", begin, begin + 2s))["Ridgeline-Dates-Estimated"]),
              expected);
    const Json manifest = parse_body(send_get(make_range_target("export.json", begin, begin + 2s)));
    EXPECT_EQ(manifest.at("estimated_dates").size(), is_estimated ? 1 : 0);
  }
  EXPECT_EQ(get_latest_snapshot(300).result_int(), 503);
}

TEST_F(ArchiveReadTest, ExportWithoutASurveyMarksAnEstimatedCaptureTime) {
  std::vector<Block> blocks = make_large_footage();
  archive_blocks(move_to_epoch(blocks, 2, 12s));
  for (Block& block : blocks) mark_date_as_estimated(block.header);
  archive_blocks(move_to_epoch(blocks, 1, 0s));
  for (const char* name : {"export.ts", "export.zip"}) {
    const HttpResponse response = send_get(make_range_target(name, 0s, 1h));
    ASSERT_GT(response.body().size(), 32 << 20) << name;
    EXPECT_EQ(response["Ridgeline-Dates-Estimated"], "true") << name;
  }
  EXPECT_EQ(send_get(make_range_target("export.zip", 20s, 21s)).count("Ridgeline-Dates-Estimated"), 0);
}

TEST_F(ArchiveReadTest, TimelineListsFootageWithTooManyHolesAsPartial) {
  std::vector<Block> blocks(4200, {make_blocks(1)[0].header, SharedBytes(Bytes(8))});
  for (std::uint32_t index = 0; index < blocks.size(); ++index) {
    blocks[index].header.id.sequence = index;
    blocks[index].header.capture_utc += index * 500ms;
  }
  archive_blocks(blocks);
  const Json timeline = parse_body(send_get(make_range_target("timeline", 0s, 1h)));
  EXPECT_EQ(timeline.at("complete"), true);
  ASSERT_EQ(timeline.at("spans").size(), 1);
  EXPECT_EQ(timeline["spans"][0]["begin"], format_utc(blocks.back().header.capture_utc));
  ASSERT_EQ(timeline.at("partial").size(), 1);
  EXPECT_EQ(timeline["partial"][0]["begin"], format_utc(blocks.front().header.capture_utc));
  EXPECT_EQ(timeline.at("unavailable"), timeline["partial"]);
}

TEST_F(ArchiveReadTest, TimelineMarksEstimatedDates) {
  std::vector<Block> blocks = make_blocks(20);
  for (Block& block : std::span(blocks).first(3)) mark_date_as_estimated(block.header);
  archive_blocks(blocks);
  const Json timeline = parse_body(send_get(make_range_target("timeline", 0s, 1h)));
  ASSERT_EQ(timeline.at("spans").size(), 1);
  ASSERT_EQ(timeline.at("estimated_dates").size(), 1);
  EXPECT_EQ(timeline["estimated_dates"],
            parse_body(send_get(make_range_target("export.json", 0s, 1h)))["estimated_dates"]);
  EXPECT_NE(timeline["estimated_dates"], timeline["spans"]);
  EXPECT_EQ(timeline.at("unchecked_dates"), Json::array());
}

}  // namespace
}  // namespace ridgeline
