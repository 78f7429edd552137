#include <fmt/format.h>

#include "gateway/http/utc_text.h"
#include "http/server_fixture.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// In milliseconds from kFootageStart.
std::vector<std::pair<int, int>> parse_spans(const Json& spans) {
  const auto parse_time = [](const Json& text) {
    return std::lround(to_milliseconds(*parse_utc(text) - kFootageStart));
  };
  std::vector<std::pair<int, int>> result;
  for (const Json& span : spans) result.emplace_back(parse_time(span["begin"]), parse_time(span["end"]));
  return result;
}

class ExportTest : public ServerFixture {
 protected:
  void SetUp() override { start_cluster(1, 3); }

  Json get_manifest(Duration begin, Duration end, const std::string& format = "mp4") {
    return parse_body(send_get(make_range_target("export.json", begin, end) + "&format=" + format));
  }
  Json run_export(const std::string& file, Duration begin, Duration end) {
    EXPECT_EQ(run_ridgeline(fmt::format("export 3 {} --endpoints endpoints.json --begin {} --end {} --json >out 2>err",
                                        file, format_utc(kFootageStart + begin), format_utc(kFootageStart + end))),
              "exit=0\n");
    return Json::parse(read_text_file(get_path("out")));
  }
  std::string hash_file(const std::string& name) { return run_command("sha256sum " + name).substr(0, 64); }

  // A second of H.264 and then, after a reboot, one of H.265.
  void archive_codec_change() {
    archive_blocks(make_blocks(30));
    first_hashes = hash_pictures("source.mp4");
    archive_blocks(move_to_epoch(make_blocks(30, "160x96", kH265WithBFrames), 2, 5s));
    second_hashes = hash_pictures("source.mp4");
  }

  Hashes first_hashes;
  Hashes second_hashes;
};

// The block IDs and the frames' timestamps are consecutive, as 0.4.0 wrote them after a stall of the source.
TEST_F(ExportTest, KeepsAndDeclaresHolesOfTheSource) {
  std::vector<Block> blocks = make_blocks(60);
  for (std::size_t index = 4; index < blocks.size(); ++index) {
    const Duration shift = index < 9 ? 200ms : 3200ms;
    blocks[index].header.capture_time += shift;
    blocks[index].header.capture_utc += shift;
  }
  archive_blocks(blocks);
  for (const std::string format : {"ts", "mp4"}) {
    const HttpResponse response = send_get(make_range_target("export." + format, 0s, 5200ms));
    EXPECT_EQ(hash_video(response.body()), hash_pictures("source.mp4"));
    const std::vector<std::int64_t> ticks = probe_presentation_ticks("received");
    for (int index = 0; index < std::ssize(ticks); ++index) {
      const Duration shift = index < 14 ? 0s : index < 30 ? 200ms : 3200ms;
      EXPECT_NEAR(ticks[index] - ticks[0], index * kFrameTicks + to_ticks(shift), 2) << index;
    }
    EXPECT_EQ(response["Ridgeline-Footage-S"], "2.000");
    EXPECT_EQ(response["Ridgeline-Gap-Count"], "2");
    EXPECT_THAT(std::string(response["Ridgeline-Gaps"]), testing::StartsWith("2026-01-01T00:00:00.466"));

    const std::string link(response[http::field::link]);
    for (const Json& report :
         {parse_body(send_get(link.substr(1, link.find('>') - 1))), run_export("clip." + format, 0s, 5200ms)}) {
      EXPECT_NEAR(report["footage_s"].get<double>(), 2, 0.001);
      EXPECT_THAT(parse_spans(report["gaps"]), ElementsAre(std::pair(467, 667), std::pair(1200, 4200)));
      EXPECT_EQ(report["parts"][0]["sha256"], hash_file("received"));
    }
  }
}

TEST_F(ExportTest, KeepsAGapOfDays) {
  const std::vector<Block> blocks = make_blocks(30);
  archive_blocks(concatenate(blocks, move_to_epoch(blocks, 2, 100h)));
  EXPECT_EQ(hash_video(send_get(make_range_target("export.mp4", 0s, 101h)).body()).size(), 60);
  EXPECT_EQ(probe_presentation_ticks("received").at(30), to_ticks(100h));
  // MPEG-TS has no timestamp for it.
  const Json second_part = get_manifest(0s, 101h, "ts")["parts"][1];
  EXPECT_EQ(second_part["split_cause"], "long_gap");
  EXPECT_EQ(parse_utc(second_part["begin"]), kFootageStart + 100h);
}

TEST_F(ExportTest, SeparatesTheMomentsOfAClockStep) {
  std::vector<Block> blocks = make_blocks(120);
  for (std::size_t index = 18; index < blocks.size(); ++index) blocks[index].header.capture_utc -= 2s;
  archive_blocks(blocks);
  const Hashes source = hash_pictures("source.mp4");
  const Json summary = run_export("clip.mp4", 1010ms, 1990ms);
  EXPECT_THAT(parse_spans(summary["spans"]), ElementsAre(std::pair(1000, 2000), std::pair(1000, 2000)));
  EXPECT_EQ(summary["gaps"], Json::array());
  EXPECT_EQ(summary["parts"][1]["split_cause"], "clock_step");
  EXPECT_EQ(hash_pictures("clip.mp4"), slice(source, 30, 60));
  EXPECT_EQ(hash_pictures("clip-part2.mp4"), slice(source, 90, 120));
}

TEST_F(ExportTest, CommandSplitsAtACodecChangeAndWritesTheManifest) {
  archive_codec_change();
  run_export("clip.mp4", 0s, 6s);
  EXPECT_EQ(hash_pictures("clip.mp4"), first_hashes);
  EXPECT_EQ(hash_pictures("clip-part2.mp4"), second_hashes);
  const Json manifest = Json::parse(read_text_file(get_path("clip.mp4.manifest.json")));
  EXPECT_EQ(manifest["camera_name"], kCameraName);
  EXPECT_THAT(parse_spans(manifest["gaps"]), ElementsAre(std::pair(1000, 5000)));
  ASSERT_EQ(manifest["parts"].size(), 2);
  for (const Json& part : manifest["parts"]) EXPECT_EQ(part["sha256"], hash_file(part["file"]));
  EXPECT_THAT(run_command("ffprobe -v error -show_entries format_tags clip-part2.mp4"),
              testing::AllOf(HasSubstr("title=" + kCameraName), HasSubstr("creation_time=2026-01-01T00:00:05")));

  run_command("rm clip.mp4");
  EXPECT_THAT(run_ridgeline("export 3 clip.mp4 --endpoints endpoints.json --last-s 1e9"),
              HasSubstr("clip-part2.mp4 exists"));
}

TEST_F(ExportTest, ZipHasEveryPartAndTheManifest) {
  archive_codec_change();
  const std::string zip = send_get(make_range_target("export.zip", 0s, 6s) + "&format=ts").body();
  write_file("export.zip", Bytes(zip.begin(), zip.end()));
  run_command("python3 -m zipfile -e export.zip .");
  const Json manifest = Json::parse(read_text_file(get_path("manifest.json")));
  EXPECT_EQ(manifest, get_manifest(0s, 6s, "ts"));
  EXPECT_EQ(hash_pictures(manifest["parts"][0]["file"]), first_hashes);
  EXPECT_EQ(hash_pictures(manifest["parts"][1]["file"]), second_hashes);
  for (const Json& part : manifest["parts"]) EXPECT_EQ(part["sha256"], hash_file(part["file"]));
}

TEST_F(ExportTest, SingleFileLinksToTheNextPart) {
  archive_codec_change();
  const HttpResponse first = send_get(make_range_target("export.mp4", 0s, 6s));
  EXPECT_EQ(hash_video(first.body()), first_hashes);
  EXPECT_EQ(first["Ridgeline-Part-Count"], "2");
  EXPECT_THAT(std::string(first[http::field::content_disposition]), HasSubstr("-part1of2.mp4"));
  const std::string next_target = make_range_target("export.mp4", 0s, 6s) + "&part=2";
  EXPECT_THAT(std::string(first[http::field::link]), HasSubstr("<" + next_target + R"(>; rel="next")"));
  EXPECT_EQ(hash_video(send_get(next_target).body()), second_hashes);
  EXPECT_EQ(parse_body(send_get(make_range_target("export.mp4", 0s, 6s) + "&part=3"))["error"], "no_footage");
}

TEST_F(ExportTest, TimeLapseKeepsEveryKeyframeOfAGopThatEqualsTheInterval) {
  std::vector<Block> blocks(120, make_blocks(1).front());
  for (std::uint32_t index = 0; index < blocks.size(); ++index) {
    blocks[index].header.id.sequence = index;
    blocks[index].header.capture_utc += index * 2s + (index % 4) * 1ms;
  }
  archive_blocks(blocks);
  EXPECT_EQ(hash_video(send_get(make_range_target("export.mp4", 0s, 240s) + "&time_lapse_s=2").body()).size(), 120);
}

TEST_F(ExportTest, RecoveryPointsGiveExportsTimeLapsesAndSnapshots) {
  decoder_log_level = "fatal";
  std::uint32_t epoch = 0;
  for (const std::string& options :
       {kH264 + " -intra-refresh 1", kH264WithBFrames + " -x264-params open-gop=1", kH265 + ":bframes=3:b-adapt=0"}) {
    SCOPED_TRACE(options);
    // Recent enough for the latest snapshot. Only its first keyframe is an IDR.
    const Duration start =
        gateways[0]->clock.get_utc(gateways[0]->clock.get_now()) - kFootageStart - (4 - ++epoch) * 10s;
    const std::vector<Block> blocks = move_to_epoch(make_blocks(150, "160x96", options), epoch, start);
    gateways[0]->report_capture_time(blocks.back().header, gateways[0]->clock.get_now());
    archive_blocks(blocks);
    const Hashes source = hash_pictures("source.mp4");
    // Returns the PSNR of the first picture of "received" against the source's picture of `time`.
    const auto compare_picture = [&](const std::string& time) {
      const long index = std::lround(to_seconds(*parse_utc(time) - kFootageStart - start) * 30);
      double best_psnr = 0;
      // Reordering delays a picture's display by up to this many frames after its block's capture time.
      for (long delay = 0; delay <= 3 && index + delay < 150; ++delay) {
        const std::string log = run_command(fmt::format(
            "ffmpeg -nostdin -i source.mp4 -i received -f null - -lavfi '[0]trim=start_frame={}:end_frame={},setpts=0,"
            "format=rgb24[a];[1]trim=end_frame=1,setpts=0,format=rgb24[b];[a][b]psnr'",
            index + delay, index + delay + 1));
        best_psnr = std::max(best_psnr, std::stod(log.substr(log.rfind("average:") + 8)));
      }
      return best_psnr;
    };

    for (const std::string name : {"export.ts", "export.mp4"}) {
      const Hashes exported = hash_video(send_get(make_range_target(name, start + 2050ms, start + 5s)).body());
      ASSERT_GE(exported.size(), 90);
      EXPECT_EQ(exported, slice(source, 150 - std::ssize(exported), 150));
    }
    const std::string time_lapse_query = "&time_lapse_s=1";
    const Json times = parse_body(
        send_get(make_range_target("export.json", start + 1100ms, start + 4s) + time_lapse_query))["picture_times"];
    EXPECT_GE(times.size(), 3);
    EXPECT_EQ(
        hash_video(send_get(make_range_target("export.mp4", start + 1100ms, start + 4s) + time_lapse_query).body())
            .size(),
        times.size());
    EXPECT_GT(compare_picture(times[0]), 30);
    for (const std::string& query :
         {"at=" + format_utc(kFootageStart + start + 2100ms), std::string("max_age_s=600")}) {
      const HttpResponse snapshot = send_get(fmt::format("{}/snapshot.jpg?{}", kCameraPath, query));
      write_file("received", Bytes(snapshot.body().begin(), snapshot.body().end()));
      EXPECT_GT(compare_picture(std::string(snapshot["Ridgeline-Capture-Time"])), 28) << query;
    }
  }
}

TEST_F(ExportTest, AuditLogRecordsWhoWatchedAndExported) {
  archive_blocks(make_blocks(30));
  RawConnection(get_url()).start_stream(kCameraPath + "/live.ts");
  run_ridgeline("watch 4 --duration-s 1 --endpoints endpoints.json");
  send_get(kCameraPath + "/snapshot.jpg?at=2026-01-01T00:00Z");
  hash_video(send_get(make_range_target("export.ts", 0s, 1s), kOperatorToken).body());
  run_export("clip.mp4", 0s, 1s);
  ASSERT_TRUE(wait_until([&] { return read_audit_log().size() >= 7; }));
  std::vector<std::string> actions;
  const std::vector<Json> entries = read_audit_log();
  for (const Json& entry : entries) {
    actions.push_back(
        fmt::format("{} {} {}", entry.value("user", ""), entry.value("action", ""), entry["camera"].dump()));
    EXPECT_EQ(entry["address"], "127.0.0.1");
  }
  ASSERT_THAT(actions, ElementsAre("wall watch 3", "wall watch 4", "wall snapshot 3", "desk export 3",
                                   "desk export_file 3", "wall read_archive 3", "wall export 3"));
  EXPECT_EQ(parse_utc(entries[3]["end"]), kFootageStart + 1s);
  EXPECT_EQ(entries[4]["sha256"], hash_file("received"));
}

}  // namespace
}  // namespace ridgeline
