#include "client/gateway_selector.h"

#include <gtest/gtest.h>

#include <set>

namespace ridgeline {
namespace {

// The gateways at the client's addresses 0, 1 and 2 have the IDs 1, 2 and 3, as after the removal of gateway 0.
class RenumberedGateways : public ::testing::Test, private WiredNetwork {
 protected:
  static NodeId get_address(std::uint32_t index) { return {Role::kGateway, index}; }

  void run_for(Duration duration, std::optional<GatewayId> location = {}) {
    for (const MonotonicTime end_time = now + duration; now < end_time;) {
      now += 50ms;
      for (const NodeId address : std::set(dialed_)) {
        if (address == hung_address) continue;
        if (connected_.insert(address).second) {
          selector.handle_connected(now, address);
          selector.handle_identity(address, address.index + 1);
        }
        selector.count_message(now, address, encode_viewer_message(heartbeat));
        selector.handle_heartbeat(now, address, heartbeat);
      }
      static_cast<void>(selector.poll(now));
      connection = selector.choose_connection(now, location, connection);
    }
  }

  MonotonicTime now;
  GatewaySelector selector{*this, now, {0, 1, 2}};
  std::optional<GatewaySelector::Connection> connection;
  std::optional<NodeId> hung_address;
  GatewayHeartbeat heartbeat;

 private:
  void connect(NodeId peer) override { dialed_.insert(peer); }
  void disconnect(NodeId peer) override {
    dialed_.erase(peer);
    connected_.erase(peer);
  }
  void send(NodeId /*peer*/, Message /*message*/) override {}
  [[nodiscard]] std::size_t get_backlog_bytes(NodeId /*peer*/) const override { return 0; }

  std::set<NodeId> dialed_;
  std::set<NodeId> connected_;
};

TEST_F(RenumberedGateways, LeavesAHungGatewayThatTheStandbyNamesByItsId) {
  run_for(1s);
  ASSERT_EQ(selector.get_active(), get_address(0));
  hung_address = get_address(0);
  heartbeat.unreachable_gateways = {1};
  run_for(300ms);
  EXPECT_EQ(selector.get_active(), get_address(1));
}

TEST_F(RenumberedGateways, FollowsACameraToTheGatewayWithItsLocationsId) {
  run_for(1s);
  for (const GatewayId location : {2U, 3U, 1U}) {
    run_for(1s, location);
    EXPECT_EQ(connection.value().gateway, get_address(location - 1));
  }
}

}  // namespace
}  // namespace ridgeline
