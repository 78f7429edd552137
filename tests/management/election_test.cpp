// Which of two gateways leads, and whose keys they use, given the files that each has loaded.

#include <gtest/gtest.h>

#include "config/desired_state_files.h"
#include "management/fleet_controller.h"
#include "planning/gateway_files.h"
#include "runtime/text_file.h"
#include "support/temporary_directory.h"

namespace ridgeline {
namespace {

std::vector<CameraObservation> observe_no_cameras(MonotonicTime /*now*/) { return {}; }

Bytes encode_image(std::uint64_t serial) {
  return encode_release(make_release(Signer(Key{2}), serial, {{{}, 0, 1}}, Bytes{1}));
}

// Returns whether each gateway leads.
std::array<bool, 2> elect_leader(const std::array<Bytes, 2>& release_files) {
  const TemporaryDirectory directory;
  const FleetBundle bundle{.serial = 1, .nodes = {{{Role::kGateway, 0}}, {{Role::kGateway, 1}}}};
  write_secret_file(directory.get_path() / kFleetBundleFileName, view_text(encode_fleet_bundle(bundle)));
  ChannelClient channel(0, BootId{1}, 1, std::nullopt, {});
  std::array<std::optional<FleetController>, 2> controllers;
  MonotonicTime now{100s};
  for (const GatewayId id : {0, 1}) {
    write_secret_file(directory.get_path() / kReleaseFileName, view_text(release_files.at(id)));
    const auto send_to_peer = [&, id](GatewayId peer, const Message& message) {
      controllers.at(peer)->handle_peer_message(now, id, message);
    };
    DesiredState state;
    load_desired_state(directory.get_path(), state);
    controllers.at(id)
        .emplace(id, channel, FleetController::Host{send_to_peer, observe_no_cameras})
        .set_desired_state(now, state);
  }
  for (; now < MonotonicTime{105s}; now += 100ms) {
    for (std::optional<FleetController>& controller : controllers) controller->poll(now);
  }
  return {controllers[0]->get_progress(now).is_leader, controllers[1]->get_progress(now).is_leader};
}

TEST(ElectionTest, ACancellationOutranksItsReleaseAndYieldsToTheNextOne) {
  EXPECT_EQ(elect_leader({encode_image(5), encode_cancellation(6)}), (std::array{false, true}));
  EXPECT_EQ(elect_leader({encode_cancellation(6), encode_image(7)}), (std::array{false, true}));
}

TEST(ElectionTest, AGatewayWithADamagedReleaseLeadsUnlessAPeerHasAWholeOne) {
  Bytes damaged = encode_image(5);
  damaged.pop_back();
  EXPECT_EQ(elect_leader({damaged, damaged}), (std::array{true, false}));
  EXPECT_EQ(elect_leader({damaged, encode_image(5)}), (std::array{false, true}));
}

TEST(DesiredStateFilesTest, ADamagedFileKeepsItsPreviousContentAndHidesNoOtherFile) {
  const TemporaryDirectory directory;
  DesiredState state;
  // Returns the count of errors, and the two serials.
  const auto load_files = [&](const Bytes& bundle, const Bytes& release) {
    write_secret_file(directory.get_path() / kFleetBundleFileName, view_text(bundle));
    write_secret_file(directory.get_path() / kReleaseFileName, view_text(release));
    const std::size_t error_count = load_desired_state(directory.get_path(), state).size();
    return std::tuple(error_count, state.bundle->serial, state.release->manifest.serial);
  };
  EXPECT_EQ(load_files(encode_fleet_bundle({1}), encode_image(5)), std::tuple(0, 1, 5));
  EXPECT_EQ(load_files(encode_fleet_bundle({2}), {1}), std::tuple(1, 2, 5));
  EXPECT_EQ(load_files({1}, encode_image(6)), std::tuple(1, 2, 6));
}

TEST(KeyUpdateTest, AGatewayWithAnOlderBundleTakesTheMeshKeysAndTicketsOfAPeerWithTheSameSecret) {
  constexpr NodeId kRelay{Role::kRelay, 0};
  const auto make_state = [&](const Key& secret, std::uint8_t serial) {
    const FleetKeys keys{Signer(Key{2}), secret, {{serial}, Key{9, serial}}};
    FleetBundle bundle{
        .serial = serial,
        .nodes = {{{Role::kGateway, 0}}, {{Role::kGateway, 1}, {2}}, make_bundle_node(keys, {kRelay, serial})},
        .gateway_ticket = seal_gateway_ticket(secret, {serial, keys.mesh_keys})};
    return DesiredState{std::make_shared<const FleetBundle>(std::move(bundle))};
  };
  const Key secret{1};
  ChannelClient channel(0, BootId{1}, 2, secret, {[](auto&&...) {}, [](auto&&...) {}});
  std::array<std::optional<FleetController>, 2> controllers;
  std::array<MeshKeys, 2> keys;
  std::vector<NeighborTicket> tickets;
  MonotonicTime now{100s};
  for (const GatewayId id : {0, 1}) {
    const auto send_to_peer = [&, id](GatewayId peer, const Message& message) {
      controllers.at(peer)->handle_peer_message(now, id, message);
    };
    const auto replace_keys = [&, id](const MeshKeys& new_keys, const std::vector<NeighborTicket>& new_tickets) {
      keys.at(id) = new_keys;
      tickets = new_tickets;
    };
    controllers.at(id).emplace(id, channel, FleetController::Host{send_to_peer, observe_no_cameras, replace_keys});
  }
  const auto run_with_state = [&](GatewayId id, const DesiredState& state) {
    controllers.at(id)->set_desired_state(now, state);
    for (const MonotonicTime end_time = now + 3s; now < end_time; now += 100ms) {
      for (std::optional<FleetController>& controller : controllers) controller->poll(now);
    }
    return std::pair(keys[0].key[0], keys[1].key[0]);
  };
  run_with_state(1, make_state(secret, 1));
  EXPECT_EQ(run_with_state(0, make_state(Key{7}, 2)), (std::pair<std::uint8_t, std::uint8_t>(0, 0)));
  const DesiredState newer = make_state(secret, 3);
  EXPECT_EQ(run_with_state(0, newer), (std::pair<std::uint8_t, std::uint8_t>(0, 3)));
  EXPECT_EQ(keys[1].accepted_key, (Key{9, 3}));
  ASSERT_EQ(tickets.size(), 1);
  EXPECT_EQ(tickets[0].ticket, list_gateway_tickets(*newer.bundle, 1)[0].ticket);
  // A reload of its old files has brought the old keys back.
  keys[1] = {};
  EXPECT_EQ(run_with_state(1, make_state(secret, 1)).second, 3);
  EXPECT_EQ(run_with_state(1, make_state(secret, 4)), (std::pair<std::uint8_t, std::uint8_t>(4, 4)));
}

}  // namespace
}  // namespace ridgeline
