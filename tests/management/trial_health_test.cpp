// The real leader and agents on a chain, gateway - relay:0 - relay:1 - camera:0, whose video the nodes' files decide.
#include <gmock/gmock.h>

#include "management/launcher.h"
#include "management/node_agent.h"
#include "management/rollout.h"
#include "support/known_bug.h"
#include "testbed/simulator/simulated_file_system.h"

namespace ridgeline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::array kNodes{NodeId{Role::kGateway, 0}, NodeId{Role::kRelay, 0}, NodeId{Role::kRelay, 1},
                            NodeId{Role::kCamera, 0}, NodeId{Role::kRelay, 2}};
constexpr std::size_t kFirstRelay = 1;
constexpr std::size_t kSecondRelay = 2;
constexpr std::size_t kCamera = 3;
// Parallel to the second relay, if the bundle has it.
constexpr std::size_t kSpareRelay = 4;
constexpr Duration kStep = 100ms;
const Signer kSigner(Key{2});

// The `node` of its files is a setting that needs a restart, and `keys` is "unlinked" if it omits the next node.
class ChainNode final : FilesHost, MeshPort, Radio {
 public:
  ChainNode(std::size_t index, MonotonicTime now) : index_(index) { boot_node(now); }

  void boot_node(MonotonicTime now) {
    agent.reset();
    const NodeId id = kNodes.at(index_);
    AgentConfig config{id, BootId{1}, now, kSigner.derive_provisioning_key(id), kSigner.get_public_key()};
    config.target = {id.role};
    config.log_message = [](std::string_view /*message*/) {};
    launch_release(disk_, "", config.target, [&](const ReleaseProgram& program) {
      config.running_release_serial = program.serial;
      return std::nullopt;
    });
    release_serial = config.running_release_serial;
    agent.emplace(config, disk_, static_cast<FilesHost&>(*this));
    agent->set_radio(*this);
    boot_time = now;
  }

  void poll_node(MonotonicTime now, const std::shared_ptr<const Release>& release) {
    release_ = release;
    agent->poll(now, *this);
    for (const Bytes& payload : std::exchange(packets_, {})) server_.handle_packet(now, kNodes.at(index_), payload);
    server_.poll(now, *this);
    for (const Bytes& payload : std::exchange(packets_, {})) agent->handle_neighbor_packet(now, kNodes[0], payload);
    if (agent->is_restart_due()) boot_node(now);
  }

  // Whether it has asked for a call since the last time.
  bool take_notification() { return std::exchange(has_notified_, false); }

  std::optional<NodeAgent> agent;
  std::uint64_t release_serial = 0;
  MonotonicTime boot_time;
  bool is_routed = true;
  bool is_down = false;

 private:
  [[nodiscard]] LinkSettings check_files(const NodeConfigText& text) const override {
    LinkSettings settings;
    if (text.keys != "unlinked" && index_ < kCamera) settings.neighbors[kNodes.at(index_ + 1)] = "address";
    return settings;
  }
  [[nodiscard]] bool needs_restart(const NodeConfigText& running, const NodeConfigText& text) const override {
    return running.node != text.node;
  }
  void reload_files(const NodeConfigText& /*text*/) override {}

  [[nodiscard]] bool has_route() const override { return is_routed; }
  [[nodiscard]] Duration get_packet_wait() const override { return 0us; }
  [[nodiscard]] std::vector<NeighborSummary> list_neighbors(MonotonicTime /*now*/) const override {
    return {{kNodes[0], 1}};
  }
  std::optional<Duration> send_to_neighbor(MonotonicTime /*now*/, NodeId /*neighbor*/,
                                           std::span<const Bytes> payloads) override {
    packets_.insert(packets_.end(), payloads.begin(), payloads.end());
    return 100us;
  }
  // A packet that only renews the paths has 2 bytes.
  void send_to_gateway(MonotonicTime /*now*/, ByteView payload) override { has_notified_ |= payload.size() > 2; }
  void start_draining(MonotonicTime /*now*/) override {}
  void replace_mesh_keys(MonotonicTime /*now*/, const MeshKeys& /*keys*/) override {}
  void send(MonotonicTime /*now*/, NodeId /*neighbor*/, ByteView /*frame*/) override {}
  void broadcast(MonotonicTime /*now*/, ByteView /*frame*/) override {}

  std::size_t index_;
  SimulatedFileSystem disk_;
  std::shared_ptr<const Release> release_;
  ImageServer server_{[this](std::uint64_t /*serial*/, std::uint32_t /*index*/) { return release_->image; }};
  std::vector<Bytes> packets_;
  bool has_notified_ = false;
};

class TrialHealthTest : public testing::Test {
 protected:
  TrialHealthTest() {
    for (std::size_t index = kFirstRelay; index <= kSpareRelay; ++index) nodes.at(index).emplace(index, now);
    publish_files();
    run_for(10s);
  }

  void publish_files(std::size_t node_count = kCamera + 1) {
    FleetBundle bundle{++serial, settings};
    for (std::uint32_t index = 0; index < node_count; ++index) {
      BundleNode& node =
          bundle.nodes.emplace_back(make_bundle_node({kSigner}, {kNodes.at(index), serial, files.at(index)}));
      if (index > 0) node.neighbors.push_back(index - 1);
      if (index + 1 < node_count) node.neighbors.push_back(index + 1);
    }
    if (node_count > kSpareRelay) {
      bundle.nodes[kSpareRelay].neighbors.push_back(kFirstRelay);
      bundle.nodes[kFirstRelay].neighbors.push_back(kSpareRelay);
    }
    state.bundle = std::make_shared<const FleetBundle>(std::move(bundle));
    rollout ? rollout->set_desired_state(state) : replace_leader();
  }

  void publish_release() {
    state.release = std::make_shared<const Release>(
        make_release(kSigner, ++serial, {{{Role::kRelay}, 0, 1}, {{Role::kCamera}, 0, 1}}, Bytes{1}));
    rollout->set_desired_state(state);
  }

  // The new one has seen nothing.
  void replace_leader() {
    video = {};
    rollout.emplace(now, state, video).set_gateway_live(now, 0, true);
    calls.clear();
  }

  [[nodiscard]] bool is_reachable(std::size_t index) const {
    if (index == 0) return true;
    const ChainNode& node = *nodes.at(index);
    const std::size_t parent = index == kCamera ? camera_relay : index == kSpareRelay ? kFirstRelay : index - 1;
    const bool is_linked = parent == 0 || nodes.at(parent)->agent->get_files().keys != "unlinked";
    return is_linked && !node.is_down && now - node.boot_time >= 2s && is_reachable(parent);
  }

  [[nodiscard]] CameraObservation observe_camera() const {
    CameraObservation observation{.stall_cause = source_failure,
                                  .route = {kNodes.at(camera_relay), kNodes[kFirstRelay]},
                                  .run_start_block = BlockId{1}};
    for (const std::size_t index : {kCamera, camera_relay, kFirstRelay}) {
      const ChainNode& node = *nodes.at(index);
      const std::string& setting = node.agent->get_files().node;
      const GapCause cause = index == kCamera ? GapCause::kCameraSilent : GapCause::kCongestion;
      const bool is_in_burst = now.time_since_epoch() % 4s < 2s;
      if (setting == "no video" || (setting == "bursts" && !is_in_burst) ||
          (broken_indexes.contains(index) && node.release_serial != 0))
        observation.stall_cause = cause;
      // As behind a rate of 0.06 Mbit/s: each keyframe keeps the camera live until the next one.
      if (setting == "only keyframes")
        observation.run_start_block = BlockId{1, static_cast<std::uint32_t>(now.time_since_epoch() / 1s)};
      if (setting == "only substream") observation.reduced_quality_cause = cause;
    }
    if (source_failure == GapCause::kSourceLate) observation.stall_cause = source_failure;
    if (!is_reachable(kCamera)) observation.stall_cause = GapCause::kNoRoute;
    return observation;
  }

  // A call waits for its node, as on the channel.
  void run_calls() {
    while (const auto call = rollout->take_due_call(now)) calls[call->first] = {call->second, now + 40s};
    std::erase_if(calls, [&](const auto& entry) {
      const auto& [request, deadline] = entry.second;
      const std::size_t index = std::ranges::find(kNodes, entry.first) - kNodes.begin();
      std::optional<OperationResponse> response;
      if (is_reachable(index)) {
        rollout->record_contact(entry.first);
        response = nodes.at(index)->agent->sync_state(now, request);
      }
      if (response || now >= deadline) rollout->finish_call(now, entry.first, response);
      return response || now >= deadline;
    });
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end_time = now + duration; now < end_time; now += kStep) {
      for (std::size_t index = kFirstRelay; index <= kSpareRelay; ++index) {
        ChainNode& node = *nodes.at(index);
        node.is_routed = is_reachable(index);
        node.poll_node(now, state.release);
        if (node.take_notification()) rollout->handle_notification(kNodes.at(index));
      }
      const std::size_t other_relay = kSecondRelay + kSpareRelay - camera_relay;
      if (other_relay < state.bundle->nodes.size() && !is_reachable(camera_relay) && is_reachable(other_relay))
        camera_relay = other_relay;
      if (now.time_since_epoch() % VideoMonitor::kSampleInterval == 0s) video.add_samples(now, {observe_camera()});
      rollout->update_waves(now);
      run_calls();
    }
  }

  void run_until_trial(std::size_t index) {
    const NodeConfigText& text = files.at(index);
    for (const MonotonicTime deadline = now + 100s; nodes.at(index)->agent->get_files() != text; run_for(kStep))
      ASSERT_LT(now, deadline);
  }

  // Of the nodes that are not current.
  static std::vector<std::string> describe_nodes(const RolloutProgress& progress) {
    std::vector<std::string> lines;
    lines.reserve(progress.nodes.size());
    for (const NodeProgress& node : progress.nodes)
      lines.push_back(to_string(node.node) + " " + std::string(to_string(node.state)) + ": " + node.reason);
    return lines;
  }

  std::vector<std::string> finish_files() {
    run_for(200s);
    return describe_nodes(rollout->get_files_progress(now));
  }

  [[nodiscard]] bool has_full_video() const {
    return !observe_camera().stall_cause && !observe_camera().reduced_quality_cause;
  }

  MonotonicTime now{100s};
  ManagementSettings settings{.soak = 20s, .revert_timeout = 60s};
  std::array<NodeConfigText, kNodes.size()> files;
  std::array<std::optional<ChainNode>, kNodes.size()> nodes;
  std::uint64_t serial = 0;
  // The nodes on which a release stops the video.
  std::set<std::size_t> broken_indexes;
  // It changes only when that relay is down.
  std::size_t camera_relay = kSecondRelay;
  std::optional<GapCause> source_failure;
  DesiredState state;
  VideoMonitor video;
  std::optional<Rollout> rollout;
  std::map<NodeId, std::pair<SyncRequest, MonotonicTime>> calls;
};

TEST_F(TrialHealthTest, ConfirmsAHarmlessSettingAndRelease) {
  for (NodeConfigText& text : files) text.node = "harmless";
  publish_files();
  publish_release();
  EXPECT_THAT(finish_files(), IsEmpty());
  EXPECT_THAT(describe_nodes(rollout->get_release_progress(now)), IsEmpty());
}

TEST_F(TrialHealthTest, RevertsASettingThatStopsInterruptsOrReducesVideo) {
  for (const std::size_t index : {kFirstRelay, kCamera}) {
    for (const char* setting : {"no video", "bursts", "only keyframes", "only substream"}) {
      files = {};
      files.at(index).node = setting;
      publish_files();
      EXPECT_THAT(finish_files(), ElementsAre(testing::StartsWith(to_string(kNodes.at(index)) +
                                                                  " reverted: the video of camera:0 has stopped")));
      EXPECT_TRUE(rollout->get_files_progress(now).is_halted);
      EXPECT_TRUE(has_full_video());
    }
  }
}

TEST_F(TrialHealthTest, RevertsASettingAgainThatIsRepeatedBeforeTheVideoHasReturned) {
  for (const std::size_t index : {kFirstRelay, kCamera}) {
    files = {};
    files.at(index).node = "no video";
    publish_files();
    for (const MonotonicTime deadline = now + 200s; !rollout->get_files_progress(now).has_failed(); run_for(kStep))
      ASSERT_LT(now, deadline);
    publish_files();
    EXPECT_THAT(finish_files(), ElementsAre(testing::StartsWith(to_string(kNodes.at(index)) + " reverted: the video")));
  }
}

TEST_F(TrialHealthTest, HaltsBeforeTheNextWave) {
  for (NodeConfigText& text : files) text.node = "no video";
  publish_files();
  EXPECT_THAT(finish_files(),
              ElementsAre("relay:0 skipped: ", "relay:1 reverted: the video of camera:0 has stopped: congestion",
                          "camera:0 skipped: "));
}

TEST_F(TrialHealthTest, RevertsAReleaseThatStopsVideo) {
  for (const std::size_t index : {kSecondRelay, kCamera}) {
    broken_indexes = {index};
    publish_release();
    run_for(200s);
    const RolloutProgress progress = rollout->get_release_progress(now);
    EXPECT_TRUE(progress.is_halted);
    EXPECT_THAT(describe_nodes(progress),
                testing::Contains(testing::StartsWith(to_string(kNodes.at(index)) + " reverted: the video")));
    EXPECT_TRUE(has_full_video());
  }
}

TEST_F(TrialHealthTest, ConfirmsNoIdleRelayBeforeAnotherHasCarriedVideo) {
  broken_indexes = {kFirstRelay, kSecondRelay, kSpareRelay};
  // Each serial draws other waves.
  for (int repeat = 0; repeat < 8; ++repeat) {
    const bool is_release = repeat % 2 == 0;
    for (const std::size_t index : broken_indexes) files.at(index).node = is_release ? "" : "no video";
    publish_files(kNodes.size());
    if (is_release) publish_release();
    run_for(300s);
    EXPECT_TRUE((is_release ? rollout->get_release_progress(now) : rollout->get_files_progress(now)).is_halted);
    for (const std::size_t index : broken_indexes) {
      ASSERT_EQ(nodes.at(index)->release_serial, 0) << repeat;
      ASSERT_EQ(nodes.at(index)->agent->get_files().node, "") << repeat;
    }
  }
}

TEST_F(TrialHealthTest, ConfirmsAnIdleRelayThatIsTheOnlyOneToChange) {
  files[kSpareRelay].node = "harmless";
  publish_files(kNodes.size());
  EXPECT_THAT(finish_files(), IsEmpty());
}

TEST_F(TrialHealthTest, ANewLeaderKnowsTheBaselineEvenAfterTheNodesPowerLoss) {
  files[kCamera].node = "no video";
  publish_files();
  run_until_trial(kCamera);
  nodes[kCamera]->boot_node(now);
  replace_leader();
  EXPECT_THAT(finish_files(), ElementsAre("camera:0 reverted: the video of camera:0 has stopped: camera_silent"));
}

TEST_F(TrialHealthTest, ALeaderThatStartsWithTheChangeFirstObservesTheVideo) {
  files[kCamera].node = "no video";
  publish_files();
  replace_leader();
  EXPECT_THAT(finish_files(), ElementsAre(testing::StartsWith("camera:0 reverted")));
}

TEST_F(TrialHealthTest, TheTimeoutOfVideoStartsAgainWithEachRestartOfTheWave) {
  settings.revert_timeout = 15s;
  for (NodeConfigText& text : files) text.node = "harmless";
  publish_files();
  run_until_trial(kFirstRelay);
  // The camera is in the same wave, and starts twice more while the video is missing for 20 s.
  source_failure = GapCause::kRadioLoss;
  for (int start_count = 1; start_count < TrialSlots::kMaxStartCount; ++start_count) {
    run_for(7s);
    nodes[kCamera]->boot_node(now);
  }
  run_for(6s);
  source_failure.reset();
  EXPECT_THAT(finish_files(), IsEmpty());
}

TEST_F(TrialHealthTest, ExpectsNoVideoThatWasMissingBefore) {
  source_failure = GapCause::kLoginRejected;
  run_for(5s);
  for (NodeConfigText& text : files) text.node = "harmless";
  publish_files();
  EXPECT_THAT(finish_files(), IsEmpty());
}

TEST_F(TrialHealthTest, ExpectsIntermittentVideoFromACameraThatHadNoProof) {
  files[kFirstRelay].node = "bursts";
  settings.accepts_outage = true;
  publish_files();
  ASSERT_THAT(finish_files(), IsEmpty());
  settings.accepts_outage = false;
  files[kCamera].node = "harmless";
  publish_files();
  EXPECT_THAT(finish_files(), IsEmpty());
  for (const char* setting : {"no video", "only substream"}) {
    files[kCamera].node = setting;
    publish_files();
    EXPECT_THAT(finish_files(), ElementsAre(testing::StartsWith("camera:0 reverted: the video"))) << setting;
  }
}

TEST_F(TrialHealthTest, ExpectsTheVideoOfACameraThatIsStalledAtItsOrder) {
  source_failure = GapCause::kRadioLoss;
  run_for(5s);
  files[kCamera].node = "no video";
  publish_files();
  EXPECT_THAT(finish_files(), ElementsAre("camera:0 reverted: the video of camera:0 has stopped: camera_silent"));
}

TEST_F(TrialHealthTest, ARelaysBaselineHasAStalledCameraAsSoonAsItsVideoReturns) {
  source_failure = GapCause::kRadioLoss;
  run_for(4s);
  EXPECT_THAT(video.list_baseline_video(kNodes[kFirstRelay], now), IsEmpty());
  source_failure.reset();
  for (int sample_count = 0; sample_count < 10; ++sample_count) {
    run_for(VideoMonitor::kSampleInterval);
    EXPECT_THAT(video.list_baseline_video(kNodes[kFirstRelay], now),
                ElementsAre(ExpectedVideo{.camera = 0, .needs_main_stream = true}));
  }
}

TEST_F(TrialHealthTest, ExpectsTheVideoOfACameraThatIsWakingFromReserveMode) {
  source_failure = GapCause::kReserveWaking;
  run_for(5s);
  files[kCamera].node = "no video";
  publish_files();
  EXPECT_THAT(finish_files(), ElementsAre("camera:0 reverted: the video of camera:0 has stopped: camera_silent"));
}

TEST_F(TrialHealthTest, KeepsAHarmlessSettingOfACameraThatBootsForLongerThanTheRevertTimeout) {
  source_failure = GapCause::kReserveWaking;
  run_for(5s);
  files[kCamera].node = "harmless";
  publish_files();
  run_for(3 * settings.revert_timeout);
  source_failure.reset();
  EXPECT_THAT(finish_files(), IsEmpty());
}

TEST_F(TrialHealthTest, KeepsAHarmlessSettingOfAShedCameraInReserveMode) {
  files[kFirstRelay].node = "only substream";
  settings.accepts_outage = true;
  publish_files();
  ASSERT_THAT(finish_files(), IsEmpty());
  settings.accepts_outage = false;
  source_failure = GapCause::kReserve;
  run_for(5s);
  files[kCamera].node = "harmless";
  publish_files();
  run_until_trial(kCamera);
  source_failure.reset();
  EXPECT_KNOWN_BUG(503, finish_files().empty());
}

TEST_F(TrialHealthTest, DoesNotBlameARelayForACamerasSource) {
  files[kFirstRelay].node = "harmless";
  publish_files();
  run_until_trial(kFirstRelay);
  source_failure = GapCause::kCameraSilent;
  EXPECT_THAT(finish_files(), IsEmpty());
}

TEST_F(TrialHealthTest, AShortFailureOfTheSourceDoesNotConfirmARelayThatStopsVideo) {
  files[kFirstRelay].node = "no video";
  publish_files();
  run_until_trial(kFirstRelay);
  run_for(settings.soak);
  source_failure = GapCause::kSourceLate;
  run_for(5s);
  source_failure.reset();
  EXPECT_THAT(finish_files(), ElementsAre(testing::StartsWith("relay:0 reverted: the video")));
}

TEST_F(TrialHealthTest, ExpectsPicturesOfACameraThatAlreadyLosesBlocks) {
  files[kSecondRelay].node = "only keyframes";
  settings.accepts_outage = true;
  publish_files();
  ASSERT_THAT(finish_files(), IsEmpty());
  settings.accepts_outage = false;
  files[kFirstRelay].node = "harmless";
  publish_files();
  EXPECT_THAT(finish_files(), IsEmpty());
  files[kFirstRelay].node = "no video";
  publish_files();
  EXPECT_THAT(finish_files(), ElementsAre(testing::StartsWith("relay:0 reverted: the video")));
}

TEST_F(TrialHealthTest, KeepsAnOutageThatTheOperatorAccepts) {
  settings.accepts_outage = true;
  files[kCamera].node = "no video";
  publish_files();
  EXPECT_THAT(finish_files(), IsEmpty());
}

TEST_F(TrialHealthTest, RevertsFilesThatDropTheOnlyLinkOfANeighborEvenWithoutVideo) {
  source_failure = GapCause::kCameraSilent;
  run_for(5s);
  files[kFirstRelay].keys = "unlinked";
  publish_files();
  EXPECT_THAT(finish_files(), ElementsAre("relay:0 reverted: its former neighbor relay:1 no longer answers"));
  EXPECT_TRUE(is_reachable(kCamera));
}

TEST_F(TrialHealthTest, KeepsFilesThatDropARemovedNeighbor) {
  files[kFirstRelay].keys = "unlinked";
  publish_files(/*node_count=*/2);
  EXPECT_THAT(finish_files(), IsEmpty());
  EXPECT_FALSE(is_reachable(kSecondRelay));
}

TEST_F(TrialHealthTest, KeepsNewKeysAlthoughARelayFailsMeanwhile) {
  nodes[kSecondRelay]->is_down = true;
  for (NodeConfigText& text : files) text.keys = "rotated";
  publish_files();
  EXPECT_THAT(finish_files(), ElementsAre("relay:1 unreachable: ", "camera:0 unreachable: "));
  EXPECT_FALSE(rollout->get_files_progress(now).has_failed());
}

TEST_F(TrialHealthTest, ANodeThatTakesItsFilesAndStaysSilentIsLost) {
  files[kCamera].keys = "rotated";
  publish_files();
  run_until_trial(kCamera);
  nodes[kCamera]->is_down = true;
  run_for(settings.revert_timeout);
  EXPECT_FALSE(rollout->get_files_progress(now).is_settled());
  EXPECT_THAT(finish_files(), ElementsAre("camera:0 lost: "));
  EXPECT_TRUE(rollout->get_files_progress(now).has_failed());
}

}  // namespace
}  // namespace ridgeline
