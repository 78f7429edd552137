// ffplay and VLC play the live URL, in real time and across a gap.

#include <fcntl.h>
#include <fmt/format.h>

#include <regex>

#include "http/server_fixture.h"
#include "runtime/file_descriptor.h"
#include "runtime/text_file.h"
#include "testbed/up/child_process.h"

namespace ridgeline {
namespace {

constexpr std::size_t kPictureBytes = 160 * 96 * 3 / 2;
constexpr std::size_t kGopFrameCount = 10;
constexpr std::size_t kGopBlockCount = 3;
constexpr std::size_t kGapBlockCount = 4 * kGopBlockCount;

// Each picture is a string that identifies it.
using Pictures = std::vector<std::string>;

Pictures parse_showinfo_log(const std::string& log) {
  const std::regex pattern(" checksum:([0-9A-F]{8}) ");
  return {std::sregex_token_iterator(log.begin(), log.end(), pattern, 1), {}};
}

// Ignores an incomplete picture at the end.
Pictures parse_y4m_file(const std::string& contents) {
  constexpr std::string_view kMarker = "\nFRAME\n";
  Pictures pictures;
  const std::size_t header_bytes = std::min(contents.find(kMarker), contents.size());
  for (std::size_t offset = header_bytes + kMarker.size(); offset + kPictureBytes <= contents.size();
       offset += kPictureBytes + kMarker.size() - 1) {
    pictures.push_back(contents.substr(offset, kPictureBytes));
  }
  return pictures;
}

class PlayerTest : public ServerFixture {
 protected:
  void SetUp() override {
    start_cluster();
    blocks_ = make_blocks(1200);
  }

  // Withholds blocks once the player shows video, and expects it to show later video, and no wrong picture.
  void expect_playback(std::vector<std::string> command, const Pictures& source,
                       const std::function<Pictures()>& read_displayed_pictures) {
    command.push_back(fmt::format("{}{}/live.ts?token={}", get_url(), kCameraPath, kViewerToken));
    const FileDescriptor log(::creat(get_path("player.log").c_str(), 0600));
    const ChildProcess player(command, log.get());
    ASSERT_TRUE(wait_for_viewer_count(1)) << read_text_file(get_path("player.log"));

    const auto start_time = std::chrono::steady_clock::now();
    std::optional<std::size_t> gap_index;
    for (std::size_t index = 0; index < blocks_.size(); ++index) {
      std::this_thread::sleep_until(start_time + (blocks_[index].header.capture_utc - kFootageStart));
      gateways[0]->inject_live_block(blocks_[index]);
      // The gap starts and ends inside a GOP.
      if (index % kGopBlockCount != 0) continue;
      const Pictures displayed = read_displayed_pictures();
      if (displayed.empty()) continue;
      if (!gap_index) gap_index = std::exchange(index, index + kGapBlockCount + 1);
      std::size_t frame_index = 0;
      for (const std::string& picture : displayed) {
        frame_index = std::ranges::find(source, picture) - source.begin();
        ASSERT_LT(frame_index, source.size()) << "a displayed picture is not in the source";
      }
      if (frame_index > ((*gap_index + kGapBlockCount) / kGopBlockCount + 2) * kGopFrameCount) return;
    }
    FAIL() << "no video after the gap: " << read_text_file(get_path("player.log"));
  }

 private:
  std::vector<Block> blocks_;
};

TEST_F(PlayerTest, FfplayPlaysAcrossAGap) {
  expect_playback({"env", "SDL_VIDEODRIVER=dummy", "ffplay", "-an", "-nostats", "-analyzeduration", "1", "-threads",
                   "1", "-vf", "showinfo"},
                  parse_showinfo_log(run_command("ffmpeg -nostdin -i source.mp4 -vf showinfo -f null -")),
                  [&] { return parse_showinfo_log(read_text_file(get_path("player.log"))); });
}

TEST_F(PlayerTest, VlcPlaysAcrossAGap) {
  run_command("ffmpeg -nostdin -i source.mp4 source.y4m && chmod o+x . && install -m 666 /dev/null displayed.y4m");
  std::vector<std::string> command{"vlc",        "--intf=dummy",          "--ignore-config",
                                   "--no-audio", "--no-video-title-show", "--no-metadata-network-access",
                                   "--vout=yuv", "--yuv-yuv4mpeg2",       "--yuv-file=" + get_path("displayed.y4m")};
  // VLC does not run as root.
  if (::geteuid() == 0) {
    command.insert(command.begin(),
                   {"setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "--pdeathsig=KILL"});
  }
  expect_playback(command, parse_y4m_file(read_text_file(get_path("source.y4m"))),
                  [&] { return parse_y4m_file(read_text_file(get_path("displayed.y4m"))); });
}

}  // namespace
}  // namespace ridgeline
