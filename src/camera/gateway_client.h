#pragma once

#include <array>
#include <map>

#include "mesh/mesh_node.h"
#include "wire/camera_messages.h"
#include "wire/sealing.h"

namespace ridgeline {

// The camera's side of the status and feedback exchange, and its choice of gateway. It keeps a standby gateway's clock
// bound fresh, so that a failover needs no handshake.
class GatewayClient {
 public:
  GatewayClient(const NodeContext& context, const Key& camera_key, const ProtocolOptions& options, MeshNode& mesh);

  // Empty if `payload` is not authentic and fresh feedback. `age` is the time that it has waited in nodes. The result's
  // gateway_utc and utc_uncertainty are for `now`.
  std::optional<FeedbackMessage> open_feedback(MonotonicTime now, GatewayId gateway, ByteView payload,
                                               Duration age = 0us);
  // Sends `status` to the gateways that are due one, and returns when to call again.
  MonotonicTime send_statuses(MonotonicTime now, StatusMessage status);
  // Makes the primary gateway due a status.
  void request_status();

  // Reconsiders the choice of gateway. `elapsed` is the time since the last call.
  void select_primary(MonotonicTime now, Duration elapsed);
  // Empty during an outage.
  [[nodiscard]] std::optional<GatewayId> get_primary() const { return primary_; }
  // The primary gateway is reachable and answers.
  [[nodiscard]] bool is_connected() const;
  // The primary gateway is connected, and reaches the archive.
  [[nodiscard]] bool can_save() const;
  // Whether a gateway that has been the primary is unreachable, silent, or a last resort that the primary is not.
  [[nodiscard]] bool has_failed(GatewayId gateway) const;
  // Whether a failed `gateway` may have lost its wired link, as opposed to its process or its route.
  [[nodiscard]] bool may_be_isolated(GatewayId gateway) const;
  // To the primary gateway. Its costs are 0 during an outage.
  [[nodiscard]] RouteAdvertisement get_route() const;
  [[nodiscard]] bool is_watched(MonotonicTime now) const { return now < watched_until_; }
  [[nodiscard]] int get_watcher_count(MonotonicTime now) const { return is_watched(now) ? watcher_count_ : 0; }
  [[nodiscard]] bool is_substream_requested(MonotonicTime now) const { return now < substream_requested_until_; }

 private:
  // What a route's surcharge and delay add to its cost, in units of the nearest gateway's distance.
  struct RouteLoad {
    double value = 0;
    // A loaded gateway looks idle between bursts of synchronized keyframes.
    double peak = 0;
    double mean_standing_delay_s = 0;
    // RateGrant::shortage of the last feedback. It is steady, and counts beside `value` or `peak`.
    double shortage = 0;

    void update(const Route& route, Duration elapsed);
  };

  struct Contact {
    std::optional<ClockEcho> echo;
    std::uint64_t feedback_counter = 0;
    bool has_clock_bound = false;
    int unanswered_count = 0;
    bool lacks_archive_quorum = false;
    bool is_turned_away = false;
    // The first and the last feedback with that value.
    MonotonicTime quorum_change_time = kDistantPast;
    MonotonicTime feedback_time = kDistantPast;
    RouteLoad load;
    MonotonicTime status_time = kDistantPast;
    MonotonicTime primary_time = kDistantPast;
  };

  struct Choice {
    // Null if no gateway is reachable.
    const Route* route = nullptr;
    // Over the primary. It is infinite if that has failed.
    double gain_m = 0;
  };

  [[nodiscard]] double compute_unloaded_cost_m(const Route& route) const;
  Choice find_best_gateway(Duration elapsed);
  [[nodiscard]] bool is_in_handshake(const Contact& contact) const;
  [[nodiscard]] bool is_answering(const Contact& contact) const;
  // Whether the gateway cannot save while another one can.
  [[nodiscard]] bool is_cut_off_from_archive(const Contact& contact) const;
  [[nodiscard]] Duration get_status_interval(MonotonicTime now, GatewayId gateway) const;

  NodeId self_;
  BootId boot_id_;
  SealScope status_scope_;
  SealScope feedback_scope_;
  int max_unanswered_count_;
  MeshNode& mesh_;
  Random random_;
  // A uniform draw, less the integral of the switch rate since another gateway became the better one.
  double switch_threshold_ = 0;
  std::map<GatewayId, Contact> contacts_;
  std::optional<GatewayId> primary_;
  // The gateway that the camera had to leave, until it has returned.
  std::optional<GatewayId> failed_primary_;
  // When a gateway was last reachable.
  MonotonicTime route_time_ = kDistantPast;
  std::uint64_t status_counter_ = 0;
  // The send times of the statuses that feedback may answer, by counter.
  std::array<MonotonicTime, 64> status_times_{};
  // The highest count among the gateways, and when a lower one may replace it.
  int watcher_count_ = 0;
  MonotonicTime watcher_count_until_ = kDistantPast;
  MonotonicTime watched_until_ = kDistantPast;
  MonotonicTime substream_requested_until_ = kDistantPast;
};

}  // namespace ridgeline
