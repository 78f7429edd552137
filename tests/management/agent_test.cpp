// One node's agent, with a disk that can lose power. The test is its gateway and its only neighbor.
#include <gmock/gmock.h>

#include "management/channel_packets.h"
#include "management/launcher.h"
#include "management/node_agent.h"
#include "testbed/simulator/simulated_file_system.h"

namespace ridgeline {
namespace {

using testing::HasSubstr;

constexpr NodeId kNode{Role::kRelay, 7};
constexpr NodeId kNeighbor{Role::kRelay, 8};
constexpr Key kManagementKey{1};
constexpr Duration kRevertTimeout = 20s;
constexpr Duration kStep = 10ms;
const NodeConfigText kInstalled{"installed", "A"};

// In these files, `keys` is the mesh key's first byte, and a `node` that starts with "restart" needs one.
class AgentTest : public testing::Test, protected FilesHost, protected MeshPort, protected Radio {
 protected:
  AgentTest() { boot_node(); }

  void boot_node() {
    agent.reset();
    AgentConfig config{
        kNode, BootId{++boot_count}, now, signer.derive_provisioning_key(kNode), signer.get_public_key(), installed};
    config.log_message = [](std::string_view /*message*/) {};
    running_program.clear();
    launch_release(disk, installed_version, {}, [&](const ReleaseProgram& program) {
      config.running_release_serial = program.serial;
      running_program = program.bytes;
      return std::nullopt;
    });
    agent.emplace(config, disk, static_cast<FilesHost&>(*this));
    agent->set_radio(*this);
    agent->poll(now, *this);
  }

  void cut_power() {
    agent.reset();
    disk.lose_power();
    boot_node();
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end_time = now + duration; now < end_time; now += kStep) {
      agent->poll(now, *this);
      is_neighbor_sending = true;
      server.poll(now, *this);
      is_neighbor_sending = false;
      if (agent->is_restart_due()) boot_node();
    }
  }

  NodeStatus call_node(SyncRequest request = {}) {
    request.revert_timeout = kRevertTimeout;
    NodeStatus status = agent->sync_state(now, request);
    agent->poll(now, *this);
    return status;
  }

  [[nodiscard]] SignedBytes sign_files(std::uint64_t serial, const NodeConfigText& text, NodeId node = kNode) const {
    return make_bundle_node({signer}, {node, serial, text}).files;
  }

  void apply_files(std::uint64_t serial, const NodeConfigText& text) {
    call_node({.files = sign_files(serial, text)});
    call_node({.activated_files_serial = serial});
    run_for(3s);
    call_node({.confirmed_files_serial = serial});
  }

  static Bytes make_program(std::uint64_t serial) {
    Random random(serial);
    Bytes program(2 * kChunkBytes + 1000);
    for (std::uint8_t& byte : program) byte = static_cast<std::uint8_t>(random());
    return program;
  }

  // The neighbor offers it from now on.
  SignedBytes offer_release(std::uint64_t serial) {
    const Bytes program = make_program(serial);
    release = make_release(signer, serial, {{{}, 0, static_cast<std::uint32_t>(program.size())}}, program);
    return release.signed_manifest;
  }

  void try_release(std::uint64_t serial) {
    call_node({.manifest = offer_release(serial)});
    run_for(2s);
    call_node({.activated_release_serial = serial});
    run_for(3s);
  }

  void install_release(std::uint64_t serial) {
    try_release(serial);
    call_node({.confirmed_release_serial = serial});
  }

  [[nodiscard]] LinkSettings check_files(const NodeConfigText& text) const override {
    if (text.node == invalid_text) throw ConfigError("unknown key");
    return {{{{static_cast<std::uint8_t>(text.keys.at(0))}}, kManagementKey, key_epoch}};
  }
  [[nodiscard]] bool needs_restart(const NodeConfigText& running, const NodeConfigText& text) const override {
    return running.node != text.node && (running.node.starts_with("restart") || text.node.starts_with("restart"));
  }
  void reload_files(const NodeConfigText& /*text*/) override {}
  void replace_management_key(const Key& key) override { management_key = key; }

  [[nodiscard]] bool has_route() const override { return is_routed; }
  [[nodiscard]] Duration get_packet_wait() const override { return 0us; }
  [[nodiscard]] std::vector<NeighborSummary> list_neighbors(MonotonicTime /*now*/) const override {
    return {{kNeighbor, 1}};
  }
  std::optional<Duration> send_to_neighbor(MonotonicTime /*now*/, NodeId /*neighbor*/,
                                           std::span<const Bytes> payloads) override {
    for (Bytes payload : payloads) {
      if (is_neighbor_sending && corrupted_piece_count-- > 0) payload.back() ^= 1;
      is_neighbor_sending ? agent->handle_neighbor_packet(now, kNeighbor, payload)
                          : server.handle_packet(now, kNode, payload);
    }
    return 100us * payloads.size();
  }
  void send_to_gateway(MonotonicTime /*now*/, ByteView /*payload*/) override {}
  void start_draining(MonotonicTime /*now*/) override {}
  void replace_mesh_keys(MonotonicTime /*now*/, const MeshKeys& keys) override {
    mesh_key = static_cast<char>(keys.key[0]);
  }

  // The neighbor's answer, and then the node's request.
  void send(MonotonicTime /*now*/, NodeId /*neighbor*/, ByteView frame) override {
    agent->handle_unkeyed_frame(now, frame);
  }
  void broadcast(MonotonicTime /*now*/, ByteView frame) override { tickets.answer_request(now, frame, *this); }

  void offer_ticket(NodeId owner, std::uint64_t serial, char key) {
    tickets.set_tickets({{kNode, seal_ticket(signer.derive_provisioning_key(owner), serial,
                                             {static_cast<std::uint8_t>(key)}, kManagementKey)}});
  }

  const Signer signer{Key{2}};
  NodeConfigText installed = kInstalled;
  std::string invalid_text = "invalid";
  std::string installed_version = "1.0.0";
  SimulatedFileSystem disk;
  MonotonicTime now{100s};
  std::uint64_t boot_count = 0;
  Bytes running_program;
  char mesh_key = 0;
  Key management_key{};
  // Of every file.
  std::uint32_t key_epoch = 0;
  bool is_routed = true;
  Release release;
  ImageServer server{[this](std::uint64_t serial, std::uint32_t index) {
    const std::size_t offset = index * kChunkBytes;
    const bool has_chunk = serial == release.manifest.serial && offset < release.image.size();
    return has_chunk ? release.image.slice(offset, std::min(kChunkBytes, release.image.size() - offset))
                     : SharedBytes();
  }};
  bool is_neighbor_sending = false;
  int corrupted_piece_count = 0;
  TicketServer tickets;
  std::optional<NodeAgent> agent;
};

TEST_F(AgentTest, ConfirmedFilesOutlastTheTimeoutAndAPowerLoss) {
  apply_files(5, {"reload", "B"});
  EXPECT_EQ(mesh_key, 'B');
  run_for(2 * kRevertTimeout);
  EXPECT_EQ(boot_count, 1);
  cut_power();
  EXPECT_EQ(agent->get_files().node, "reload");
  EXPECT_EQ(mesh_key, 'B');
}

TEST_F(AgentTest, RefusesFilesThatAreForgedOlderInvalidOrAnotherNodes) {
  apply_files(5, {"current", "B"});
  SignedBytes edited = sign_files(6, {"new", "C"});
  edited.content.back() ^= 1;
  const std::vector<std::pair<SignedBytes, std::string>> cases{
      {edited, "not signed"},
      {{sign_files(6, {"new", "C"}).content, {}}, "not signed"},
      {make_bundle_node({Signer(Key{3})}, {kNode, 6, {"new", "C"}}).files, "not signed"},
      {signer.sign_content(SignaturePurpose::kRelease, sign_files(6, {"new", "C"}).content), "not signed"},
      {sign_files(6, {"new", "C"}, kNeighbor), "another node"},
      {sign_files(4, {"old", "C"}), "older"},
      {sign_files(6, {"invalid", "C"}), "unknown key"}};
  for (const auto& [files, expected] : cases) {
    cut_power();
    EXPECT_THAT(call_node({.files = files}).files.refusal, HasSubstr(expected));
    EXPECT_EQ(agent->get_files().node, "current");
  }
}

TEST_F(AgentTest, RevertsFilesAfterWhichNoGatewayCalls) {
  std::uint64_t serial = 5;
  apply_files(serial, {"current", "B"});
  for (const char* text : {"reload", "restart"}) {
    for (const bool loses_power : {false, true}) {
      call_node({.files = sign_files(++serial, {text, "C"})});
      call_node({.activated_files_serial = serial});
      run_for(kRevertTimeout / 2);
      if (loses_power) cut_power();
      ASSERT_EQ(mesh_key, 'C');
      run_for(kRevertTimeout + 1s);
      EXPECT_EQ(agent->get_files().node, "current");
      EXPECT_EQ(mesh_key, 'B');
      // The same files get no second trial.
      const SlotStatus status = call_node({.files = sign_files(serial, {text, "C"})}).files;
      EXPECT_EQ(std::tuple(status.running_serial, status.staged_serial, status.reverted_serial),
                std::tuple(5, 0, serial));
    }
  }
}

TEST_F(AgentTest, KeepsRunningIfThePreviousFilesNoLongerPassTheirCheck) {
  call_node({.files = sign_files(5, {"reload", "B"})});
  invalid_text = kInstalled.node;
  ASSERT_NO_THROW(run_for(kRevertTimeout + 1s));
  EXPECT_EQ(agent->get_files().node, "reload");
  EXPECT_EQ(boot_count, 1);
}

TEST_F(AgentTest, NewInstalledFilesReplaceTheSignedOnesAndKeepTheirSerial) {
  apply_files(5, {"signed", "B"});
  installed = {"repaired", "C"};
  boot_node();
  EXPECT_EQ(agent->get_files(), installed);
  EXPECT_THAT(call_node({.files = sign_files(4, {"old", "B"})}).files.refusal, HasSubstr("older"));
}

TEST_F(AgentTest, AFullDiskRefusesAChangeAndStillRevertsOne) {
  call_node({.files = sign_files(5, {"restart", "B"})});
  call_node({.activated_files_serial = 5});
  run_for(3s);
  disk.set_full(true);
  run_for(kRevertTimeout);
  EXPECT_EQ(agent->get_files(), kInstalled);
  EXPECT_THAT(call_node({.files = sign_files(6, {"reload", "C"})}).files.refusal, HasSubstr("cannot write"));
  EXPECT_EQ(mesh_key, 'A');
}

TEST_F(AgentTest, TakesOnlyItsOwnNewerTicketAndOnlyWithoutARoute) {
  apply_files(5, {"current", "B"});
  is_routed = false;
  for (const auto& [owner, serial] : {std::pair(kNeighbor, 6), {kNode, 4}}) {
    // Even unasked.
    Bytes frame{kUnkeyedFrameMarker, 1};
    ByteWriter(frame).write_bytes(seal_ticket(signer.derive_provisioning_key(owner), serial, {'X'}, kManagementKey));
    run_for(3s);
    agent->handle_unkeyed_frame(now, frame);
    run_for(kStep);
    EXPECT_EQ(mesh_key, 'B');
  }
  is_routed = true;
  offer_ticket(kNode, 6, 'C');
  run_for(5s);
  EXPECT_EQ(mesh_key, 'B');
  is_routed = false;
  run_for(3s);
  EXPECT_EQ(mesh_key, 'C');
  // A ticket that brings no route expires.
  tickets.set_tickets({});
  run_for(31s);
  EXPECT_EQ(mesh_key, 'B');
}

TEST_F(AgentTest, TakesNewGatewayKeysOnlyFromTheWorkstationAndEvenWithARoute) {
  apply_files(5, {"current", "B"});
  const Key new_key{9};
  const auto send_ticket = [&](const Key& sealing_key, std::uint64_t serial, std::uint8_t key, const Key& management) {
    Bytes frame{kUnkeyedFrameMarker, 1};
    ByteWriter(frame).write_bytes(
        seal_ticket(sealing_key, serial, {key}, management, management == kManagementKey ? 0 : 1));
    agent->handle_unkeyed_frame(now, frame);
    run_for(kStep);
    return std::pair(mesh_key, management_key);
  };
  // The keys that a stolen gateway has.
  for (const Key& stolen_key : {kManagementKey, Key{'B'}, signer.get_public_key()})
    EXPECT_EQ(send_ticket(stolen_key, 7, 'X', Key{8}), std::pair('B', kManagementKey));
  const Key key = signer.derive_provisioning_key(kNode);
  EXPECT_EQ(send_ticket(key, 7, 'C', new_key), std::pair('C', new_key));
  // The ticket of the stolen bundle.
  is_routed = false;
  run_for(3s);
  EXPECT_EQ(send_ticket(key, 6, 'B', kManagementKey), std::pair('C', new_key));
}

TEST_F(AgentTest, ANodeThatStartsWithRevokedKeysAsksForItsTicketDespiteARoute) {
  const Key new_key{9};
  for (const Duration loss_duration : {0s, 3s}) {
    tickets.set_tickets({});
    boot_node();
    run_for(loss_duration);
    ASSERT_EQ(management_key, kManagementKey);
    tickets.set_tickets({{kNode, seal_ticket(signer.derive_provisioning_key(kNode), 7, {'C'}, new_key, 1)}});
    run_for(600ms);
    EXPECT_EQ(std::pair(mesh_key, management_key), std::pair('C', new_key));
  }
}

TEST_F(AgentTest, InstalledFilesRefuseATicketFromBeforeTheirKeys) {
  key_epoch = 1;
  is_routed = false;
  boot_node();
  offer_ticket(kNode, 6, 'X');
  run_for(5s);
  EXPECT_EQ(mesh_key, 'A');
}

TEST_F(AgentTest, PassesOnTheTicketsOfFilesThatItCannotStore) {
  // The neighbor's radio, on which the node answers.
  struct NeighborRadio final : Radio {
    void send(MonotonicTime time, NodeId /*neighbor*/, ByteView frame) override { client->handle_frame(time, frame); }
    void broadcast(MonotonicTime time, ByteView frame) override { agent->handle_unkeyed_frame(time, frame); }
    NodeAgent* agent = nullptr;
    TicketClient* client = nullptr;
  } radio;
  const Key neighbor_key = signer.derive_provisioning_key(kNeighbor);
  TicketClient client(kNeighbor, neighbor_key, now);
  radio.agent = &*agent;
  radio.client = &client;
  agent->set_radio(radio);
  disk.set_full(true);
  const SyncRequest request{.files = sign_files(5, {"reload", "B"}),
                            .tickets = {{kNeighbor, seal_ticket(neighbor_key, 5, {'B'}, {})}}};
  ASSERT_THAT(call_node(request).files.refusal, HasSubstr("cannot write"));
  client.poll(now + 1s, false, radio);
  EXPECT_EQ(client.take_new_keys().value_or(NodeKeys{}).mesh.key, Key{'B'});
}

TEST_F(AgentTest, ABrokenReleaseRevertsNoFiles) {
  call_node({.manifest = offer_release(5)});
  run_for(2s);
  call_node({.files = sign_files(5, {"reload", "B"}), .activated_release_serial = 5});
  call_node({.activated_release_serial = 5, .confirmed_files_serial = 5});
  run_for(2 * kRevertTimeout);
  const NodeStatus status = call_node();
  EXPECT_EQ(status.release.reverted_serial, 5);
  EXPECT_EQ(status.files.running_serial, 5);
}

TEST_F(AgentTest, ConfirmsAReleaseOnlyAfterItsSoak) {
  try_release(5);
  EXPECT_EQ(running_program, make_program(5));
  EXPECT_TRUE(call_node({.confirmed_release_serial = 5, .release_soak = 10s}).release.is_on_trial);
  run_for(10s);
  EXPECT_FALSE(call_node({.confirmed_release_serial = 5, .release_soak = 10s}).release.is_on_trial);
}

TEST_F(AgentTest, ReturnsToTheConfirmedReleaseWithoutAGatewayOrAfterThreeStarts) {
  install_release(5);
  try_release(6);
  ASSERT_EQ(running_program, make_program(6));
  run_for(kRevertTimeout);
  EXPECT_EQ(running_program, make_program(5));
  try_release(7);
  for (int start_count = 1; start_count <= TrialSlots::kMaxStartCount; ++start_count) {
    EXPECT_EQ(running_program, make_program(7));
    cut_power();
  }
  EXPECT_EQ(running_program, make_program(5));
  EXPECT_EQ(call_node().release.reverted_serial, 7);
}

TEST_F(AgentTest, TheInstalledProgramGetsATurnIfAConfirmedReleaseKeepsRestartingUncalled) {
  install_release(5);
  for (const bool is_called : {true, false}) {
    for (int start_count = 0; start_count < TrialSlots::kMaxStartCount; ++start_count) {
      cut_power();
      ASSERT_EQ(running_program, make_program(5));
    }
    if (is_called) call_node();
  }
  cut_power();
  EXPECT_THAT(running_program, testing::IsEmpty());
  cut_power();
  EXPECT_EQ(running_program, make_program(5));
}

TEST_F(AgentTest, AConfirmedReleaseStartsUnderTheWatchdog) {
  install_release(5);
  std::optional<Duration> timeout;
  launch_release(disk, installed_version, {}, [&](const ReleaseProgram& program) {
    timeout = program.revert_timeout;
    return std::nullopt;
  });
  EXPECT_EQ(timeout, kRevertTimeout);
}

TEST_F(AgentTest, RefusesAReleaseThatIsUnsignedOrOlder) {
  install_release(5);
  cut_power();
  EXPECT_THAT(call_node({.manifest = offer_release(4)}).release.refusal, HasSubstr("older"));
  const SignedBytes forged = Signer(Key{3}).sign_content(SignaturePurpose::kRelease, offer_release(6).content);
  EXPECT_THAT(call_node({.manifest = forged}).release.refusal, HasSubstr("not signed"));
  run_for(2s);
  EXPECT_FALSE(call_node({.activated_release_serial = 6}).is_restarting);
}

TEST_F(AgentTest, NeverStagesATruncatedOrCorruptedImage) {
  call_node({.manifest = offer_release(5)});
  const SharedBytes image = release.image;
  release.image = image.slice(0, image.size() - 1);
  EXPECT_FALSE(parse_release(encode_release(release)));
  corrupted_piece_count = 100;
  run_for(5s);
  EXPECT_FALSE(call_node({.activated_release_serial = 5}).is_restarting);
  release.image = image;
  run_for(10s);
  call_node({.activated_release_serial = 5});
  run_for(3s);
  EXPECT_EQ(running_program, make_program(5));
}

TEST_F(AgentTest, RunsTheInstalledProgramInPlaceOfADamagedImageOrAfterAnUpgrade) {
  install_release(5);
  disk.flip_bit("image-5", kChunkBytes + 100);
  boot_node();
  EXPECT_THAT(running_program, testing::IsEmpty());
  install_release(5);
  EXPECT_EQ(running_program, make_program(5));
  installed_version = "2.0.0";
  boot_node();
  EXPECT_THAT(running_program, testing::IsEmpty());
}

TEST_F(AgentTest, APowerLossAtAnyStepLeavesAWholeOldOrNewStateAndTheUpdateResumes) {
  apply_files(5, {"restart old", "B"});
  install_release(5);
  const SimulatedFileSystem::Snapshot snapshot = disk.take_snapshot();
  const auto update_node = [&] {
    apply_files(6, {"restart new", "C"});
    install_release(6);
  };
  int operation_count = 0;
  for (bool is_interrupted = true; is_interrupted; ++operation_count) {
    for (int repeat = 0; repeat < 3; ++repeat) {
      agent.reset();
      disk.restore_snapshot(snapshot);
      boot_node();
      disk.arm_power_loss(operation_count);
      try {
        update_node();
        is_interrupted = false;
      } catch (const PowerLossInterrupt&) {
        is_neighbor_sending = false;
      }
      cut_power();
      ASSERT_THAT(agent->get_files().node, testing::AnyOf("restart old", "restart new")) << operation_count;
      ASSERT_TRUE(running_program == make_program(5) || running_program == make_program(6)) << operation_count;
      update_node();
      cut_power();
      ASSERT_EQ(agent->get_files().node, "restart new") << operation_count;
      ASSERT_TRUE(running_program == make_program(6)) << operation_count;
    }
  }
  EXPECT_GT(operation_count, 30);
}

}  // namespace
}  // namespace ridgeline
