#pragma once

#include "core/random.h"
#include "mesh/routing_table.h"

namespace ridgeline {

// Decides when a node sends a beacon. Beacons follow a change at once, repeat a few times because each neighbor may
// lose any one, and then become rare. A node that lacks a route, or a gateway that hears nothing, solicits beacons.
class BeaconScheduler {
 public:
  BeaconScheduler(Role role, MonotonicTime now, std::uint64_t random_seed);

  void record_reception(MonotonicTime now) { reception_time_ = now; }
  void answer_solicitation(MonotonicTime now);
  // Schedules a beacon if `routes` differ enough from those of the last one.
  void announce_changes(MonotonicTime now, const RoutingTable::Routes& routes);

  // Returns whether to send a beacon now, in which case record_beacon() must follow.
  bool poll(MonotonicTime now, bool has_route);
  void record_beacon(MonotonicTime now, const RoutingTable::Routes& routes);
  [[nodiscard]] MonotonicTime get_deadline(MonotonicTime now) const;

  [[nodiscard]] bool is_soliciting() const { return soliciting_since_ != kNever; }
  // False once solicitations have gone unanswered for long.
  [[nodiscard]] bool is_radio_working(MonotonicTime now) const;
  // Of the route to the nearest gateway. Beacons become rarer as it rises.
  void set_cpu_delay(Duration cpu_delay) { cpu_delay_ = cpu_delay; }
  void set_neighbor_count(std::size_t count) { neighbor_count_ = count; }
  // Between the beacons of a node whose routes do not change. No price shortens it.
  [[nodiscard]] Duration get_periodic_interval() const;
  // Starts a series of beacons, as after a change of the routes.
  void trigger(MonotonicTime now);

 private:
  [[nodiscard]] MonotonicTime compute_earliest_time(Duration min_interval) const;
  // Asks for one beacon, no sooner than `min_interval` after the last.
  void request(MonotonicTime now, Duration min_interval);
  Duration add_jitter(Duration duration);

  Role role_;
  Random random_;
  Duration cpu_delay_{};
  std::size_t neighbor_count_ = 0;
  RoutingTable::Routes announced_routes_;
  Duration interval_{};
  MonotonicTime deadline_ = kNever;
  MonotonicTime beacon_time_ = kDistantPast;
  MonotonicTime reception_time_ = kDistantPast;
  MonotonicTime soliciting_since_ = kNever;
};

}  // namespace ridgeline
