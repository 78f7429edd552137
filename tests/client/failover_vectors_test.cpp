// Runs failover_vectors.json, which the console's client must pass too.
#include <gtest/gtest.h>

#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "client/gateway_selector.h"

namespace ridgeline {
namespace {

using nlohmann::json;
using GatewayIds = std::vector<GatewayId>;

class ScriptedGateways final : public WiredNetwork {
 public:
  explicit ScriptedGateways(const GatewayIds& gateways) : selector_(*this, now_, gateways) {}

  // Returns the gateways that were active.
  GatewayIds run_step(const json& step) {
    const auto is_listed = [&](const char* key, GatewayId gateway) {
      return std::ranges::count(step.value(key, GatewayIds()), gateway) > 0;
    };
    GatewayIds active;
    const auto record_active = [&] {
      const std::optional<NodeId> gateway = selector_.get_active();
      if (gateway && (active.empty() || active.back() != gateway->index)) active.push_back(gateway->index);
    };
    for (record_active(); now_.time_since_epoch() < step.at("until_ms").get<int>() * 1ms; record_active()) {
      now_ += 50ms;
      for (const NodeId gateway : std::set(dialed_)) {
        if (is_listed("silent", gateway.index)) continue;
        if (connected_.insert(gateway).second) selector_.handle_connected(now_, gateway);
        const bool is_slow = is_listed("slow", gateway.index);
        answer_probe(gateway, is_slow, is_listed("refusing", gateway.index));
        const bool is_late = is_listed("late", gateway.index);
        const bool is_active = gateway == selector_.get_active();
        selector_.handle_report(
            now_, gateway,
            {now_ - (is_late && is_active ? 1s : 0s), is_slow && is_active && !is_late, kSlowRate, kSlowRate});
        const GatewayHeartbeat heartbeat{is_listed("isolated", gateway.index), step.value("unreachable", GatewayIds())};
        selector_.count_message(now_, gateway, encode_viewer_message(heartbeat));
        selector_.handle_heartbeat(now_, gateway, heartbeat);
      }
      static_cast<void>(selector_.poll(now_));
    }
    return active;
  }

  void connect(NodeId peer) override { dialed_.insert(peer); }
  void disconnect(NodeId peer) override {
    dialed_.erase(peer);
    connected_.erase(peer);
    probes_.erase(peer);
  }
  void send(NodeId peer, Message message) override {
    const ViewerMessage parsed = parse_viewer_message(message).value();
    if (const auto* probe = std::get_if<RateProbe>(&parsed)) probes_[peer] = {now_, probe->size_bytes};
  }
  [[nodiscard]] std::size_t get_backlog_bytes(NodeId /*peer*/) const override { return 0; }

 private:
  // Bytes per second.
  static constexpr std::uint32_t kSlowRate = 40'000;

  void answer_probe(NodeId gateway, bool is_slow, bool is_refused) {
    const auto probe = probes_.find(gateway);
    if (probe == probes_.end()) return;
    const auto [send_time, size_bytes] = probe->second;
    if (is_slow && to_seconds(now_ - send_time) * kSlowRate < size_bytes) return;
    probes_.erase(probe);
    selector_.handle_probe_reply(now_, gateway, {0us, SharedBytes(Bytes(is_refused ? 0 : size_bytes))});
  }

  std::map<NodeId, std::pair<MonotonicTime, std::uint32_t>> probes_;
  MonotonicTime now_;
  std::set<NodeId> dialed_;
  std::set<NodeId> connected_;
  GatewaySelector selector_;
};

TEST(FailoverVectors, SelectorChoosesTheExpectedGateways) {
  const json cases =
      json::parse(std::ifstream(RIDGELINE_SOURCE_DIRECTORY "/tests/client/failover_vectors.json")).at("cases");
  ASSERT_FALSE(cases.empty());
  for (const json& test_case : cases) {
    GatewayIds gateways(test_case.at("gateway_count").get<std::size_t>());
    std::iota(gateways.begin(), gateways.end(), 0);
    ScriptedGateways network(gateways);
    for (const json& step : test_case.at("steps"))
      EXPECT_EQ(network.run_step(step), step.at("active").get<GatewayIds>()) << test_case.at("name") << step;
  }
}

}  // namespace
}  // namespace ridgeline
