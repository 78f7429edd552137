#pragma once

#include <cmath>
#include <set>
#include <vector>

#include "core/path_estimator.h"
#include "core/pause_detector.h"
#include "gateway/distribution.h"
#include "gateway/peer_messages.h"
#include "gateway/snapshots.h"
#include "wire/viewer_messages.h"

namespace ridgeline {

// The failure detector of the wired side. It retracts the routes to failed peers, and makes this gateway the last
// resort while it is isolated. Silence counts against a peer only if this gateway was running and heard other nodes.
//
// Frequent heartbeats pass only between gateways of which one *monitors* the other: its nearest peers, which share its
// relays, those that it exchanges video with, and those that any peer suspects.
class PeerMonitor {
 public:
  // poll() must be called at least this often, and monitored peers send a heartbeat as often.
  static constexpr Duration kInterval = 50ms;
  // Between the heartbeats of other peers.
  static constexpr Duration kIdleInterval = 1s;

  PeerMonitor(const NodeContext& context, Position position, bool has_radio, std::uint32_t gateway_count,
              std::uint32_t archive_count, std::set<NodeId> retired_nodes, CameraReceiver& receiver);

  // For any message from a gateway or an archive node.
  void record_input(MonotonicTime now, NodeId node);
  // `age` is an upper bound on the time that the heartbeat took.
  void record_heartbeat(MonotonicTime now, GatewayId gateway, const GatewayHealth& health, Duration age);
  void record_connection(GatewayId gateway) { peers_[gateway].inbound_path = {}; }
  void record_info(GatewayId gateway, const NodeInfo& info) { peers_[gateway].info = info; }
  void record_disconnection(GatewayId gateway);
  // This gateway is new or removed, and some peer does not accept it. It is isolated until the refusals stop.
  void record_refusal(MonotonicTime now) { refusal_time_ = now; }
  // It is isolated too while its wired link cannot carry its cameras.
  void set_uplink_too_slow(bool is_too_slow) { is_uplink_too_slow_ = is_too_slow; }
  void set_peer_count_without_quorum(int count) { peer_count_without_quorum_ = count; }
  // As in GatewayHealth. The peers are told at once of a change of `delay`.
  void set_own_delay(OwnDelay delay, Duration mean_delay);
  // Monitors `gateway` until the calls have stopped for a few kInterval.
  void monitor_peer(MonotonicTime now, GatewayId gateway);

  // Returns true if get_viewer_heartbeat() has changed.
  [[nodiscard]] bool poll(MonotonicTime now);
  // Part of poll(). Call it also before judging input that may have waited in a paused process.
  void detect_pause(MonotonicTime now);

  // Whether, since the last call, a peer has become a suspect or the own delay has changed, which all must be told.
  [[nodiscard]] bool take_urgent_change() { return std::exchange(has_urgent_change_, false); }

  [[nodiscard]] GatewayHealth make_health(MonotonicTime now, GatewayId receiver) const;
  [[nodiscard]] bool needs_frequent_heartbeats(GatewayId gateway) const;
  // Whether it has missed three heartbeats.
  [[nodiscard]] bool is_suspect(GatewayId gateway) const { return peers_[gateway].is_suspect; }
  [[nodiscard]] const GatewayHeartbeat& get_viewer_heartbeat() const { return viewer_heartbeat_; }
  // Whether this gateway has just started, resumed or regained its network, so that silence means nothing yet.
  [[nodiscard]] bool is_in_grace_period(MonotonicTime now) const { return now < grace_end_time_; }
  // Whether it hears no wired node, or is in the grace period.
  [[nodiscard]] bool is_interrupted(MonotonicTime now) const { return is_offline_ || is_in_grace_period(now); }
  [[nodiscard]] bool is_peer(NodeId node) const;
  [[nodiscard]] bool has_radio() const { return has_radio_; }
  // As last reported.
  [[nodiscard]] const GatewayHealth& get_health(GatewayId peer) const { return peers_[peer].health; }
  // See choose_distributor(). `source` is the gateway that decodes `camera`, which may be this one.
  [[nodiscard]] std::optional<GatewayId> find_distributor(CameraId camera, std::optional<GatewayId> source) const;
  // The median `mean_delay` of the other viewer gateways, or zero.
  [[nodiscard]] Duration find_typical_delay() const;
  [[nodiscard]] bool is_relieved() const { return work_share_ < 1; }
  // The gateway of this site to which a slow viewer gateway sends the subscriptions with this `key`, if it does.
  [[nodiscard]] std::optional<GatewayId> find_substitute(std::uint64_t key) const;
  // Whether `gateway` is a peer that is unreachable or has lost its radio.
  [[nodiscard]] bool has_failed(GatewayId gateway) const;
  // The peers with a working radio that have been heard in the last seconds, however badly the link works.
  [[nodiscard]] std::vector<GatewayId> list_working_peers(MonotonicTime now) const;
  // When `gateway`, which may be this one, was last known to be failed, paused or not started.
  [[nodiscard]] MonotonicTime get_outage_time(GatewayId gateway) const;
  // When this gateway last stopped running. kNever before its first pause.
  [[nodiscard]] MonotonicTime get_pause_start_time() const { return pause_start_time_; }
  [[nodiscard]] GatewayId get_self_id() const { return self_; }
  [[nodiscard]] MonotonicTime get_boot_time() const { return boot_time_; }
  [[nodiscard]] bool has_heard_all_peers() const;
  [[nodiscard]] std::vector<WiredNodeSnapshot> get_peers() const;
  [[nodiscard]] WiredNodeSnapshot get_self() const { return {{Role::kGateway, self_}, true, {}, get_node_info_()}; }
  void visit_metrics(const MetricVisitor& visitor) const;

 private:
  struct Peer {
    MonotonicTime last_input_time = kDistantPast;
    MonotonicTime outage_time = kDistantPast;
    // kNever while this gateway does not monitor the peer.
    MonotonicTime monitoring_start_time = kNever;
    MonotonicTime monitoring_end_time = kDistantPast;
    double distance_m = HUGE_VAL;
    bool is_near = true;
    bool is_suspect = false;
    // A heartbeat has arrived on the current connection.
    bool is_connected = false;
    bool is_unreachable = false;
    // Initially set: there is nothing to retract before a peer has worked.
    bool is_retracted = true;
    GatewayHealth health;
    PathEstimator inbound_path;
    NodeInfo info;

    // From when its silence counts.
    [[nodiscard]] MonotonicTime get_silence_start() const;
    [[nodiscard]] bool is_reachable(MonotonicTime now) const;
  };

  [[nodiscard]] std::ptrdiff_t count_gateways() const;
  // Includes this one.
  [[nodiscard]] std::ptrdiff_t count_reachable_gateways(MonotonicTime now) const;
  [[nodiscard]] std::ptrdiff_t count_archives() const;
  [[nodiscard]] std::ptrdiff_t count_reachable_archives(MonotonicTime now) const;
  [[nodiscard]] bool reaches_archive_majority(MonotonicTime now) const;
  [[nodiscard]] bool is_in_minority(MonotonicTime now) const;
  [[nodiscard]] bool may_hide_saving_gateway(MonotonicTime now) const;
  void find_near_peers();
  void update_viewer_gateways();
  void update_monitoring(MonotonicTime now);
  void update_isolation(MonotonicTime now);
  void update_peer(MonotonicTime now, GatewayId gateway);

  GatewayId self_;
  Position position_;
  bool has_radio_;
  std::function<NodeInfo()> get_node_info_;
  std::function<void(std::string_view)> log_warning_;
  MonotonicTime boot_time_;
  CameraReceiver& receiver_;
  // By gateway ID. The entry of this gateway has only `outage_time`.
  std::vector<Peer> peers_;
  // Those that are connected and have no radio, which may include this one.
  std::vector<ViewerGateway> viewer_gateways_;
  OwnDelay own_delay_;
  Duration mean_delay_{};
  // As in ViewerGateway.
  double work_share_ = 1;
  std::uint64_t unreachable_count_ = 0;
  std::vector<GatewayId> suspects_;
  std::vector<GatewayId> lost_peers_;
  bool has_urgent_change_ = false;
  // By archive ID.
  std::vector<MonotonicTime> archive_input_times_;
  std::set<NodeId> retired_nodes_;
  PauseDetector pauses_;
  MonotonicTime pause_start_time_ = kNever;
  MonotonicTime last_input_time_ = kDistantPast;
  MonotonicTime grace_end_time_ = kNever;
  MonotonicTime refusal_time_ = kDistantPast;
  // No wired node at all is heard.
  bool is_offline_ = false;
  bool is_uplink_too_slow_ = false;
  int peer_count_without_quorum_ = 0;
  // Since when may_hide_saving_gateway() has been true.
  MonotonicTime hiding_start_time_ = kNever;
  Isolation isolation_ = Isolation::kNone;
  GatewayHeartbeat viewer_heartbeat_;
};

}  // namespace ridgeline
