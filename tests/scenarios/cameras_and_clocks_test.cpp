// Reboots, backfill and wall-clock steps. ScenarioRun checks that no block is reordered, repeated, altered or lost.
#include <sodium.h>

#include <set>

#include "core/key.h"
#include "scenarios/scenario_run.h"
#include "support/known_bug.h"
#include "testbed/analysis/history.h"

namespace {

using KeyAndNonce = std::pair<ridgeline::Key, std::array<std::uint8_t, crypto_stream_chacha20_ietf_NONCEBYTES>>;
// Set only during a run on one thread.
std::vector<KeyAndNonce>* recorded_seals = nullptr;

}  // namespace

// Every sealed segment calls this once. CMakeLists.txt makes the linker redirect the call.
// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" decltype(crypto_aead_chacha20poly1305_ietf_encrypt) __real_crypto_aead_chacha20poly1305_ietf_encrypt;
extern "C" int __wrap_crypto_aead_chacha20poly1305_ietf_encrypt(
    std::uint8_t* sealed, unsigned long long* sealed_size, const std::uint8_t* plaintext,
    unsigned long long plaintext_size, const std::uint8_t* associated_data, unsigned long long associated_size,
    const std::uint8_t* secret_nonce, const std::uint8_t* nonce, const std::uint8_t* key) {
  if (recorded_seals != nullptr) {
    KeyAndNonce& seal = recorded_seals->emplace_back();
    std::copy_n(key, seal.first.size(), seal.first.begin());
    std::copy_n(nonce, seal.second.size(), seal.second.begin());
  }
  return __real_crypto_aead_chacha20poly1305_ietf_encrypt(sealed, sealed_size, plaintext, plaintext_size,
                                                          associated_data, associated_size, secret_nonce, nonce, key);
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

namespace ridgeline {
namespace {

TEST(Reboots, NeverReuseANonceWhateverTheDiskAndTheClock) {
  std::vector<KeyAndNonce> seals;
  recorded_seals = &seals;
  const ScenarioRun run(kSmallValley + make_event("isolate", "all_cameras", 0, "duration_s = 4") +
                        make_event("kill", "all_cameras", 3, "duration_s = 0.1") +
                        make_event("clock_step", "gateway:0", 4, "offset_s = -9") +
                        make_event("kill", "gateway:0", 5, "duration_s = 0.1") +
                        make_event("rollback", "all_cameras", 7, "duration_s = 0.1\nsnapshot_at_s = 3.5") +
                        make_event("wipe", "all_cameras", 10, "duration_s = 0.1"));
  recorded_seals = nullptr;
  EXPECT_GT(run.get_figure("/node_counters/backfill_bytes_sent_total"), 0);
  EXPECT_GT(seals.size(), run.get_figure("/blocks_captured"));
  EXPECT_EQ(std::set(seals.begin(), seals.end()).size(), seals.size());
}

TEST(Reboots, PowerLossDuringAnOutageCostsOnlyTheBlocksInMemory) {
  const ScenarioRun run(kSmallValley + make_event("isolate", "all_cameras", 0, "duration_s = 18") +
                            make_event("power_loss", "all_cameras", 15, "duration_s = 1"),
                        {"duration_s=20", "drain_s=30"});
  EXPECT_GE(run.get_figure("/saved_ratio"), 16.0 / 19);
}

TEST(Reboots, CameraThatStartsWithoutARouteSpoolsMoreThanFitsInMemory) {
  // 40 MB, against the 32 MiB that a spool holds in memory.
  const ScenarioRun run(R"(
      duration_s = 41
      drain_s = 90
      topology = {layout = "chain", hop_count = 1, camera_count = 1}
      radio.loss = [0.05, 0.05]
      video.bitrate_kbit_s = 8000
      viewers.count = 0
      )" + make_event("isolate", "camera:0", 0, "duration_s = 40") +
                        make_event("wipe", "camera:0", 0, "duration_s = 0.1"));
  EXPECT_LE(run.get_figure("/on_time_ratio"), 0.05);
  EXPECT_EQ(run.get_figure("/saved_ratio"), 1);
}

// The cameras have no route from 0 to 40 s, and boot at 0.1, 15.5 and 30.5 s.
std::string make_outage_with_reboots() {
  return kSmallValley + make_event("isolate", "all_cameras", 0, "duration_s = 40") +
         make_event("kill", "all_cameras", 0, "duration_s = 0.1") +
         make_event("power_loss", "all_cameras", 15, "duration_s = 0.5") +
         make_event("power_loss", "all_cameras", 30, "duration_s = 0.5");
}

TEST(Reboots, BeforeAHandshakeCostOnlyTheBlocksInMemory) {
  const ScenarioRun run(make_outage_with_reboots() + make_event("power_loss", "all_cameras", 47, "duration_s = 0.5"),
                        {"duration_s=42", "drain_s=45"});
  EXPECT_GE(run.get_figure("/saved_ratio"), 35.0 / 41);
}

TEST(Reboots, OnANewDiskKeepItsPendingBlocks) {
  const ScenarioRun run(make_outage_with_reboots() + make_event("wipe", "all_cameras", 1, "duration_s = 0.1"),
                        {"duration_s=42", "drain_s=45"});
  EXPECT_GE(run.get_figure("/saved_ratio"), 34.0 / 41);
  EXPECT_EQ(run.get_figure("/node_counters/spool_discarded_blocks_total"), 0);
}

TEST(Reboots, OnAnOldDiskDoNotArchiveItsPendingBlocksAgain) {
  const std::string text =
      make_outage_with_reboots() + make_event("rollback", "all_cameras", 70, "duration_s = 0.5\nsnapshot_at_s = 35");
  EXPECT_GE(ScenarioRun(text, {"duration_s=42", "drain_s=45"}).get_figure("/saved_ratio"), 35.0 / 41);
  // Counters cover only the measured interval.
  EXPECT_EQ(ScenarioRun(text, {"duration_s=75"}).get_figure("/node_counters/spool_discarded_blocks_total"), 0);
}

// The route returns at 10 s, and the disk is restored at `restore_s` to a time before the boot's first epoch.
std::string make_restore_after_grant(double restore_s) {
  return R"(
      duration_s = 15
      warmup_s = 5
      drain_s = 20
      topology = {layout = "chain", hop_count = 3, camera_count = 1, gateway_count = 1}
      video.bitrate_kbit_s = 400
      viewers = {count = 1, cameras_per_viewer = 1}
      )" +
         make_event("isolate", "camera:0", 0, "duration_s = 10") +
         make_event("kill", "camera:0", 0, "duration_s = 0.1") +
         make_event("rollback", "camera:0", restore_s, "duration_s = 0.5\nsnapshot_at_s = 8");
}

TEST(Reboots, OnADiskThatIsRestoredJustAfterTheGrantNumberEachPendingBlockOnce) {
  for (int step = 0; step < 20; ++step) {
    SCOPED_TRACE(step);
    EXPECT_GE(ScenarioRun(make_restore_after_grant(10.2 + step * 0.05)).get_figure("/saved_ratio"), 0.5);
  }
}

// No live block brings the epoch into the archive before the backfill starts.
TEST(Reboots, OnSuchADiskNumberAPendingBlockTwiceIfTheSourceIsSilent) {
  const TemporaryDirectory directory;
  const std::string text =
      make_restore_after_grant(14) + make_event("slow_source", "camera:0", 9, "speed = 0\nduration_s = 5");
  const auto report = run_simulation(parse_scenario(text), {directory.get_path(), 1});
  ASSERT_GE(report.at("saved_ratio").get<double>(), 0.5);
  EXPECT_KNOWN_BUG(395, report.at("violations").at("duplicate") == 0);
}

TEST(Reboots, TakeTheirEpochFromTheGatewayThatReachesTheArchive) {
  std::string text = kSmallValley + make_event("wipe", "all_cameras", 3, "duration_s = 3") +
                     make_event("isolate_wired", "gateway:0", 2, "duration_s = 8");
  for (const char* gateway : {"gateway:0", "gateway:1"}) {
    text +=
        make_event("kill", gateway, 3, "duration_s = 0.5") + make_event("clock_step", gateway, 3, "offset_s = -3600");
  }
  EXPECT_GT(ScenarioRun(text).get_figure("/on_time_ratio"), 0.5);
}

TEST(Backfill, LeavesLiveVideoOnTimeOnALinkThatCannotCarryBothAtFullRate) {
  // Live video alone takes about two thirds of the relay's airtime.
  const ScenarioRun run(R"(
      duration_s = 40
      drain_s = 60
      topology = {layout = "chain", hop_count = 3, camera_count = 4}
      radio = {loss = [0.05, 0.05], rate_mbit_s = 11}
      viewers.count = 0
      )" + make_event("isolate", "all_cameras", 0, "duration_s = 10"));
  EXPECT_GE(run.get_figure("/on_time_ratio"), 28.0 / 40);
  EXPECT_EQ(run.get_figure("/saved_ratio"), 1);
}

TEST(Backfill, OfALongOutageAtANightBitrateCostsNoLiveVideoAndLittleAirtime) {
  const ScenarioRun run(R"(
      duration_s = 400
      topology = {layout = "chain", hop_count = 3, camera_count = 1}
      video = {bitrate_kbit_s = 30, frame_rate = 5, gop_s = 4.8}
      viewers.count = 0
      )" + make_event("isolate", "all_cameras", 0, "duration_s = 300"));
  EXPECT_LE(run.get_figure("/recovery_ms"), 6000);
  EXPECT_EQ(run.get_figure("/saved_ratio"), 1);
  EXPECT_LE(run.get_figure("/camera_send_ratio"), 1.2);
}

TEST(Backfill, SavesABlockThatTheRouteCannotCarryWithinAPacketsLifetime) {
  const std::string scenario = R"(
      duration_s = 10
      drain_s = 60
      topology = {layout = "chain", hop_count = 3, camera_count = 1}
      radio = {loss = [0.05, 0.05], rate_mbit_s = 2}
      video.bitrate_kbit_s = 300
      viewers.count = 0
      )" + make_event("surge", "all_cameras", 2, "duration_s = 1\nfactor = 40");
  for (int seed = 1; seed <= 6; ++seed) {
    const ScenarioRun run("seed = " + std::to_string(seed) + scenario);
    EXPECT_EQ(run.get_figure("/saved_ratio"), 1) << "seed " << seed;
  }
}

// The checker compares each block's date with the true time.
TEST(ClockSteps, OfAMinorityOfWiredNodesMisfileNothingAfterAReboot) {
  const std::string one_gateway = make_event("clock_step", "gateway:0", 1, "offset_s = 7200");
  const std::string both_gateways = make_event("clock_step", "gateway:0", 1, "offset_s = -40") +
                                    make_event("clock_step", "gateway:1", 1, "offset_s = -40");
  for (const std::string& steps : {one_gateway, both_gateways}) {
    SCOPED_TRACE(steps);
    const ScenarioRun run(kSmallValley + steps + make_event("kill", "all_cameras", 3, "duration_s = 0.1") +
                          make_event("kill", "gateway:0", 7, "duration_s = 0.1") +
                          make_event("kill", "all_cameras", 7, "duration_s = 0.1"));
    EXPECT_EQ(run.get_figure("/violations/wrong_date"), 0);
    EXPECT_GT(run.get_figure("/on_time_ratio"), 0.7);
  }
}

// The cameras and gateways restart, the latter an hour slow, while one archive node is down for `downtime_s`.
std::string make_tied_clocks(int downtime_s) {
  std::string text = kSmallValley + make_event("kill", "all_cameras", 1, "duration_s = 1") +
                     make_event("kill", "archive:1", 1, fmt::format("duration_s = {}", downtime_s));
  for (const char* gateway : {"gateway:0", "gateway:1"}) {
    text += make_event("kill", gateway, 1, "duration_s = 1") + make_event("clock_step", gateway, 1, "offset_s = -3600");
  }
  return text;
}

// `check` exempts dates in a tie.
int count_misdated_blocks(const ScenarioRun& run, bool counts_estimates = true) {
  const analysis::History history = analysis::read_history(run.get_directory());
  int misdated_count = 0;
  for (const auto& [id, camera] : history.cameras) {
    for (const analysis::BlockHistory& block : camera.main.captured) {
      for (const analysis::ReadBack& read_back : block.read_backs) {
        const Duration error = read_back.date.value() - history.origin_date.value() - block.capture.time;
        misdated_count += std::chrono::abs(error) > 1s && (counts_estimates || !read_back.has_estimated_date) ? 1 : 0;
      }
    }
  }
  return misdated_count;
}

TEST(ClockSteps, OfBothGatewaysGiveEstimatedDatesIfAnArchiveNodeIsDownForLong) {
  const ScenarioRun run(make_tied_clocks(70), {"duration_s=75", "drain_s=30", "topology.camera_count=2"});
  ASSERT_GE(run.get_figure("/saved_ratio"), 0.95);
  EXPECT_GT(count_misdated_blocks(run), 100);
  EXPECT_EQ(count_misdated_blocks(run, /*counts_estimates=*/false), 0);
}

TEST(ClockSteps, OfBothGatewaysMisfileNothingWhileAnArchiveNodeRestarts) {
  const ScenarioRun run(make_tied_clocks(15), {"duration_s=20", "drain_s=30"});
  EXPECT_EQ(count_misdated_blocks(run), 0);
  EXPECT_GE(run.get_figure("/saved_ratio"), 0.95);
  EXPECT_GE(run.get_figure("/on_time_ratio"), 0.8);
}

TEST(ClockSteps, OnAnyNodeCostNoLiveVideoAndDeleteNoFootage) {
  for (const char* offset : {"offset_s = 4e8", "offset_s = -4e8"}) {
    SCOPED_TRACE(offset);
    std::string text = kSmallValley;
    for (const char* target :
         {"all_cameras", "all_relays", "gateway:0", "gateway:1", "archive:0", "archive:1", "archive:2"}) {
      text += make_event("clock_step", target, 3, offset);
    }
    // The restarted nodes meet their old files under the new clock.
    for (const char* target : {"archive:0", "archive:1", "archive:2"})
      text += make_event("kill", target, 6, "duration_s = 0.1");
    const ScenarioRun run(text, {"archive.segment_mib=0.25", "archive.retention_s=3600"});
    EXPECT_GE(run.get_figure("/on_time_ratio"), 0.99);
    EXPECT_EQ(run.get_figure("/saved_ratio"), 1);
  }
}

}  // namespace
}  // namespace ridgeline
