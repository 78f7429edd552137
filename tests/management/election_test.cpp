// Which of two gateways leads, given the files that each has loaded.

#include <gtest/gtest.h>

#include "config/desired_state_files.h"
#include "management/fleet_controller.h"
#include "planning/gateway_files.h"
#include "runtime/text_file.h"
#include "support/temporary_directory.h"

namespace ridgeline {
namespace {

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
    controllers.at(id)
        .emplace(id, channel, send_to_peer)
        .set_desired_state(now, load_desired_state(directory.get_path()));
  }
  for (; now < MonotonicTime{105s}; now += 100ms) {
    for (std::optional<FleetController>& controller : controllers) controller->poll(now);
  }
  return {controllers[0]->get_progress(now).is_leader, controllers[1]->get_progress(now).is_leader};
}

TEST(ElectionTest, ACancellationOutranksItsReleaseAndYieldsToTheNextOne) {
  const auto encode_image = [](std::uint64_t serial) {
    return encode_release(make_release(Signer(Key{2}), serial, {{{}, 0, 1}}, Bytes{1}));
  };
  EXPECT_EQ(elect_leader({encode_image(5), encode_cancellation(6)}), (std::array{false, true}));
  EXPECT_EQ(elect_leader({encode_cancellation(6), encode_image(7)}), (std::array{false, true}));
}

}  // namespace
}  // namespace ridgeline
