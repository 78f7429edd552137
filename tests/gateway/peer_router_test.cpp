#include "gateway/peer_router.h"

#include <gtest/gtest.h>

#include <map>

namespace ridgeline {
namespace {

constexpr NodeId kArchive{Role::kArchive, 0};

// A gateway that reaches only the archive node, and sends its peer a heartbeat at each tick.
struct DistantGateway final : WiredNetwork, PeerRouter::Listener {
  explicit DistantGateway(GatewayId index)
      : peer{Role::kGateway, 1 - index}, router({.id = {Role::kGateway, index}, .network = this}, 2, *this) {
    router.handle_connected({}, kArchive);
  }

  void connect(NodeId /*node*/) override {}
  void disconnect(NodeId /*node*/) override {}
  void send(NodeId node, Message message) override {
    if (node == kArchive) outgoing.push_back(std::move(message));
  }
  [[nodiscard]] std::size_t get_backlog_bytes(NodeId /*node*/) const override { return 0; }

  void handle_connected(MonotonicTime /*now*/, NodeId node) override {
    if (node != peer) return;
    ++connection_count;
    router.send(peer, {{0}});
  }
  void handle_disconnected(MonotonicTime /*now*/, NodeId /*node*/) override {}
  void handle_message(MonotonicTime /*now*/, NodeId node, const Message& /*message*/) override {
    message_count += node == peer ? 1 : 0;
  }
  void handle_refusal(MonotonicTime /*now*/) override {}
  [[nodiscard]] bool is_member(GatewayId /*gateway*/) const override { return true; }
  [[nodiscard]] bool is_suspect(GatewayId /*gateway*/) const override { return true; }
  [[nodiscard]] bool has_slow_end(GatewayId /*gateway*/) const override { return false; }
  [[nodiscard]] bool have_radios(GatewayId /*gateway*/) const override { return true; }

  NodeId peer;
  PeerRouter router;
  std::vector<Message> outgoing;
  int connection_count = 0;
  int message_count = 0;
};

TEST(PeerRouter, KeepsTheFirstTunnelThroughADistantArchiveNode) {
  for (const Duration archive_delay : {10ms, 60ms, 150ms, 400ms}) {
    DistantGateway first(0);
    DistantGateway second(1);
    std::multimap<MonotonicTime, std::pair<DistantGateway*, Message>> in_transit;
    for (MonotonicTime now; now < MonotonicTime{10s}; now += 10ms) {
      for (; !in_transit.empty() && in_transit.begin()->first <= now; in_transit.erase(in_transit.begin())) {
        const auto& [receiver, message] = in_transit.begin()->second;
        receiver->router.handle_message(now, kArchive, message);
      }
      for (const auto& [sender, receiver] : {std::pair(&first, &second), std::pair(&second, &first)}) {
        if (now.time_since_epoch() % 50ms == 0ms) {
          sender->router.send(sender->peer, {{0}});
          sender->router.send_probes(now);
        }
        for (const Message& message : std::exchange(sender->outgoing, {})) {
          TunnelMessage forwarded = parse_tunnel_message(message).value();
          forwarded.gateway = receiver->peer.index;
          in_transit.insert({now + 2 * archive_delay, {receiver, encode_tunnel_message(forwarded)}});
        }
      }
    }
    for (const DistantGateway* gateway : {&first, &second}) {
      EXPECT_EQ(gateway->connection_count, 1) << to_milliseconds(archive_delay);
      EXPECT_GT(gateway->message_count, 120) << to_milliseconds(archive_delay);
    }
  }
}

}  // namespace
}  // namespace ridgeline
