#include <fmt/format.h>

#include "gateway/http/utc_text.h"
#include "http/server_fixture.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

using testing::HasSubstr;

// Two seconds of footage that lack frames 24 to 27, so that frames 28 and 29 do not decode.
class ArchiveApiTest : public ServerFixture {
 protected:
  void SetUp() override {
    start_cluster(1, 3);
    std::vector<Block> blocks = make_blocks(60);
    blocks.erase(blocks.begin() + 7);
    archive_blocks(blocks);
    const Hashes source = hash_pictures("source.mp4");
    playable_hashes = concatenate(slice(source, 0, 24), slice(source, 30, 60));
  }

  void stop_two_archive_nodes() {
    archives[0].reset();
    archives[1].reset();
    ASSERT_TRUE(wait_until([&] { return parse_body(send_get("/api/v1/status"))["archives"][1]["up"] == false; }));
  }

  // Appends 20 MB from 10 s on, which is more than the socket buffers and the pages in transit hold.
  void archive_large_footage() {
    std::vector<Block> blocks(60, make_blocks(4, "640x360", kH264 + " -qp 0 -vf noise=alls=20")[0]);
    for (std::uint32_t index = 0; index < blocks.size(); ++index) {
      blocks[index].header.id = {2, index};
      blocks[index].header.boot_id = BootId{index + 2};
      blocks[index].header.capture_utc += 10s + index * 200ms;
    }
    archive_blocks(blocks);
  }

  Hashes playable_hashes;
};

TEST_F(ArchiveApiTest, ExportHasExactlyThePlayableFrames) {
  for (const char* name : {"export.ts", "export.mp4"}) {
    EXPECT_EQ(hash_video(send_get(make_range_target(name, -1h, 1h)).body()), playable_hashes);
  }
}

TEST_F(ArchiveApiTest, ExportStartsAtThePrecedingKeyframe) {
  const HttpResponse response = send_get(make_range_target("export.mp4", 550ms, 660ms));
  EXPECT_EQ(response[http::field::content_disposition],
            R"(attachment; filename="camera-3-Ridge-N-b-20260101T000000Z.mp4")");
  EXPECT_EQ(hash_video(response.body()), slice(playable_hashes, 10, 20));
}

TEST_F(ArchiveApiTest, ExportFromTheEndOfAMinuteLongGopPlays) {
  archive_blocks(move_to_epoch(make_blocks(1800, "64x64", kH264 + " -g 1800"), 2, 1h));
  EXPECT_EQ(hash_video(send_get(make_range_target("export.mp4", 1h + 59s, 2h)).body()), hash_pictures("source.mp4"));
}

TEST_F(ArchiveApiTest, TimeLapseHasOneKeyframePerInterval) {
  std::vector<Block> blocks = make_blocks(60, "160x96", kH264WithBFrames);
  // Spreads the six GOPs over a minute, an hour after the others.
  for (Block& block : blocks) {
    block.header.id.epoch = 2;
    block.header.capture_utc = kFootageStart + 1h + (block.header.capture_utc - kFootageStart) * 30;
  }
  archive_blocks(blocks);
  const Hashes source = hash_pictures("source.mp4");
  const Hashes expected{source[0], source[20], source[40]};
  EXPECT_EQ(hash_video(send_get(make_range_target("export.ts", 1h, 2h) + "&time_lapse_s=20").body()), expected);

  EXPECT_THAT(run_ridgeline("export 3 lapse.mp4 --endpoints endpoints.json --begin 2026-01-01T01:00Z "
                            "--end 2026-01-01T02:00Z --time-lapse-s 20"),
              HasSubstr("3 pictures from 2026-01-01T01:00:00"));
  EXPECT_EQ(hash_pictures("lapse.mp4"), expected);
  EXPECT_THAT(probe_presentation_ticks("lapse.mp4"), testing::ElementsAre(0, 9000, 18000));
}

// 01:30 occurs twice in Los Angeles on 1 November 2026.
TEST_F(ArchiveApiTest, ExportsBothHoursWhenSummerTimeEnds) {
  std::vector<Block> blocks = make_blocks(20);
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    BlockHeader& header = blocks[index].header;
    header.id.epoch = 2;
    header.capture_utc += UtcTime{index < 3 ? 1'793'521'800s : 1'793'525'400s} - kFootageStart;
  }
  archive_blocks(blocks);
  const Hashes source = hash_pictures("source.mp4");
  const auto export_minute = [&](const std::string& offset) {
    return send_get(
        fmt::format("{0}/export.mp4?begin=2026-11-01T01:30{1}&end=2026-11-01T01:31{1}", kCameraPath, offset));
  };
  EXPECT_EQ(hash_video(export_minute("-07:00").body()), slice(source, 0, 10));
  EXPECT_EQ(hash_video(export_minute("-08:00").body()), slice(source, 10, 20));
  EXPECT_EQ(parse_body(export_minute(""))["error"], "bad_request");
}

TEST_F(ArchiveApiTest, TimelineShowsTheGap) {
  const Json timeline = parse_body(send_get(make_range_target("timeline", -1s, 3s)));
  EXPECT_EQ(timeline["complete"], true);
  ASSERT_EQ(timeline["spans"].size(), 2);
  EXPECT_NEAR(to_seconds(*parse_utc(timeline["spans"][0]["end"]) - kFootageStart), 0.8, 0.002);
  EXPECT_NEAR(to_seconds(*parse_utc(timeline["spans"][1]["begin"]) - kFootageStart), 28 / 30.0, 0.002);
}

TEST_F(ArchiveApiTest, SnapshotOfThePast) {
  const HttpResponse response = send_get(kCameraPath + "/snapshot.jpg?at=2026-01-01T00:00:01.2Z");
  EXPECT_EQ(response[http::field::content_type], "image/jpeg");
  EXPECT_NEAR(to_seconds(parse_utc(response["Ridgeline-Capture-Time"]).value() - kFootageStart), 1, 0.002);
  EXPECT_EQ(parse_body(send_get(kCameraPath + "/snapshot.jpg?at=2025-01-01T00:00Z"))["error"], "no_footage");
}

TEST_F(ArchiveApiTest, LatestSnapshotFindsAKeyframeThatCameByBackfill) {
  const Duration shift = gateways[0]->clock.get_utc(gateways[0]->clock.get_now()) - 10s - kFootageStart;
  const std::vector<Block> blocks = move_to_epoch(make_blocks(20), 2, shift);
  archive_blocks(slice(blocks, 0, 5));
  gateways[0]->report_capture_time(blocks[5].header, gateways[0]->clock.get_now());
  gateways[0]->inject_live_block(blocks[5]);
  const HttpResponse response = send_get(kCameraPath + "/snapshot.jpg?max_age_s=300");
  EXPECT_EQ(parse_utc(response["Ridgeline-Capture-Time"]), blocks[3].header.capture_utc);
  EXPECT_GE(std::stoi(response["Ridgeline-Age-Ms"]), 9600);
  EXPECT_EQ(parse_body(send_get(kCameraPath + "/snapshot.jpg?max_age_s=9"))["error"], "no_picture");
}

TEST_F(ArchiveApiTest, LatestSnapshotIsAgedByTheMajoritysClockOrNotTakenFromTheArchive) {
  const Duration shift = gateways[0]->clock.get_utc(gateways[0]->clock.get_now()) - 1h - kFootageStart;
  const std::vector<Block> blocks = move_to_epoch(make_blocks(20), 2, shift);
  // So only the date shows the age.
  gateways[0]->report_capture_time(blocks.back().header, gateways[0]->clock.get_now());
  archive_blocks(blocks);
  const auto expect_no_recent_picture = [&] {
    gateways[0]->clock.utc_step = -1h + 5s;
    EXPECT_EQ(send_get(kCameraPath + "/snapshot.jpg?max_age_s=300").result_int(), 503);
  };
  ASSERT_TRUE(wait_until([&] { return send_get(kCameraPath + "/snapshot.jpg?max_age_s=7200").result_int() == 200; }));
  expect_no_recent_picture();
  EXPECT_GE(std::stoi(send_get(kCameraPath + "/snapshot.jpg?max_age_s=7200")["Ridgeline-Age-Ms"]), 59min / 1ms);

  // This boot never hears a majority.
  stop_two_archive_nodes();
  stop_first_gateway();
  start_first_gateway();
  ASSERT_TRUE(wait_until([&] { return parse_body(send_get("/api/v1/status"))["archives"][0]["up"] == true; }));
  expect_no_recent_picture();
}

TEST_F(ArchiveApiTest, FootageOfARevokedCameraStaysReadable) {
  gateways[0]->call([&](MonotonicTime now) { gateways[0]->gateway.set_camera_keys(now, {{kDarkCamera, {}}}); });
  EXPECT_EQ(hash_video(send_get(make_range_target("export.ts", 0s, 1h)).body()), playable_hashes);
  EXPECT_EQ(parse_body(send_get(make_range_target("timeline", 0s, 3s)))["spans"].size(), 2);
  EXPECT_EQ(send_get(kCameraPath + "/snapshot.jpg?at=2026-01-01T00:00Z").result_int(), 200);
  EXPECT_THAT(
      run_ridgeline("export 3 a.ts --endpoints endpoints.json --begin 2026-01-01T00:00Z --end 2026-01-02T00:00Z"),
      HasSubstr("exit=0"));
  for (const char* path : {"", "/live.ts", "/snapshot.jpg"}) {
    EXPECT_EQ(parse_body(send_get(kCameraPath + path))["error"], "unknown_camera");
  }
}

TEST_F(ArchiveApiTest, CommandsFindCamerasByName) {
  config.directory.sites = {{{Role::kCamera, 3}, "Bald Peak"},
                            {{Role::kCamera, 4}, "Twin"},
                            {{Role::kCamera, 5}, "twin"},
                            {{Role::kCamera, 6}, "3"},
                            {{Role::kRelay, 7}, "Bald Peak"}};
  gateways[0]->call([&](MonotonicTime /*now*/) { gateways[0]->server->reload(config.directory); });
  EXPECT_THAT(run_ridgeline("watch 'bald peak' --duration-s 1 --endpoints endpoints.json"), HasSubstr("camera 3:"));
  EXPECT_THAT(run_ridgeline("watch twin --endpoints endpoints.json"), HasSubstr("the name of cameras 4, 5;"));
  EXPECT_THAT(run_ridgeline("watch 3 --endpoints endpoints.json"), HasSubstr("the name of cameras 3, 6;"));
  EXPECT_THAT(run_ridgeline("watch camera:3 --duration-s 1 --endpoints endpoints.json"), HasSubstr("camera 3:"));
}

TEST_F(ArchiveApiTest, NoFootageDiffersFromUnavailable) {
  const std::string empty_range = make_range_target("export.ts", 1h, 2h);
  const std::string full_range = make_range_target("export.ts", 0s, 1h);
  EXPECT_EQ(parse_body(send_get(empty_range))["error"], "no_footage");
  stop_two_archive_nodes();
  EXPECT_EQ(parse_body(send_get(empty_range + "&allow_incomplete=true"))["error"], "unavailable");
  EXPECT_EQ(parse_body(send_get(full_range))["error"], "unavailable");
  EXPECT_EQ(hash_video(send_get(full_range + "&allow_incomplete=true").body()), playable_hashes);
  const Json timeline = parse_body(send_get(make_range_target("timeline", 1h, 2h)));
  EXPECT_EQ(timeline["complete"], false);
  EXPECT_EQ(timeline["unavailable"].size(), 1);
}

TEST_F(ArchiveApiTest, ExportThatLosesTheArchiveIsNotTerminated) {
  archive_large_footage();
  RawConnection connection(get_url(), /*receive_buffer_bytes=*/65536);
  connection.write_text(
      fmt::format("GET {}&token={} HTTP/1.1\r\n\r\n", make_range_target("export.ts", 10s, 1h), kViewerToken));
  EXPECT_THAT(connection.read_until([](const std::string& text) { return !text.empty(); }), HasSubstr("200 OK"));
  stop_two_archive_nodes();
  EXPECT_FALSE(connection.read_to_end().ends_with("\r\n0\r\n\r\n"));
}

TEST_F(ArchiveApiTest, CommandExportsAndReportsGaps) {
  const std::string command =
      "export 3 clip.mp4 --endpoints endpoints.json --begin 2026-01-01T00:00Z --end 2026-01-01T00:00:02Z";
  EXPECT_EQ(run_ridgeline(command + " --json >summary.json"), "exit=0\n");
  EXPECT_EQ(hash_pictures("clip.mp4"), playable_hashes);
  const Json summary = Json::parse(read_text_file(get_path("summary.json")));
  EXPECT_NEAR(summary["footage_s"].get<double>(), 1.8, 0.01);
  EXPECT_EQ(summary["gaps"].size(), 1);
  EXPECT_THAT(run_ridgeline(command), HasSubstr("pass --force to replace it\nexit=2"));

  stop_two_archive_nodes();
  EXPECT_THAT(run_ridgeline(command + " --force"), HasSubstr("--allow-incomplete exports what they have\nexit=1"));
  EXPECT_EQ(run_command("ls clip*"), "clip.mp4\nclip.mp4.manifest.json\n");
  EXPECT_EQ(hash_pictures("clip.mp4"), playable_hashes);
}

TEST_F(ArchiveApiTest, CommandsNameTheMistake) {
  write_text_file(get_path("token"), "wrong\n");
  EXPECT_THAT(run_ridgeline("status"), HasSubstr("no gateway"));
  EXPECT_THAT(run_ridgeline("status --gateway " + get_url()), HasSubstr("no token"));
  EXPECT_THAT(run_ridgeline("watch 3 --token-file token --gateway " + get_url()), HasSubstr("(HTTP 401)\nexit=2"));
  EXPECT_THAT(run_ridgeline("watch 99 --endpoints endpoints.json"), HasSubstr("no camera 99\nexit=2"));
  EXPECT_THAT(run_ridgeline("export 4 a.ts --last-s 5 --endpoints endpoints.json"), HasSubstr("no playable footage"));
  EXPECT_THAT(run_ridgeline("export 3 a.avi --last-s 5 --endpoints endpoints.json"), HasSubstr(".mp4 or .ts"));
}

TEST_F(ArchiveApiTest, CommandsShowStatus) {
  EXPECT_THAT(run_ridgeline("status --endpoints endpoints.json"),
              testing::AllOf(HasSubstr("archive:2: up"), HasSubstr("Ridge \"N\" \\ <b> é"), HasSubstr("exit=0")));
  const std::string command = fmt::format("RIDGELINE_TOKEN={} RIDGELINE_GATEWAY={} {}/ridgeline ", kViewerToken,
                                          get_url(), RIDGELINE_BINARY_DIRECTORY);
  EXPECT_EQ(Json::parse(run_command(command + "status --json"))["cameras"][0]["name"], kCameraName);
  EXPECT_EQ(Json::parse(run_command(command + "watch 4 --json --duration-s 3 | tail -n 1"))["state"], "no_route");
}

}  // namespace
}  // namespace ridgeline
