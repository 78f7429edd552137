#include "camera/gateway_client.h"

#include "mesh/standing_queue.h"

namespace ridgeline {
namespace {

constexpr Duration kHandshakeInterval = 200ms;
constexpr Duration kPrimaryInterval = 500ms;
constexpr Duration kStandbyInterval = 5s;
// Only feedback tells a camera that the gateway which it had to leave reaches the archive again.
constexpr Duration kRecoveryInterval = 1s;
constexpr int kIntervalPerPrice = 3;
constexpr Duration kMaxQueueInterval = 1200ms;
// The previous gateway still has to report its last blocks as saved.
constexpr Duration kPrimaryLinger = 2s;
// Covers a gateway switch, after which the new gateway may not yet know the demand.
constexpr Duration kWatchedLinger = 3s;
// A gateway's first feedback can date a boot's footage, so it must not have waited in a queue or a paused node.
// The limit doubles for a route on which the whole handshake has been slower.
constexpr Duration kMaxFirstRoundTrip = 1s;
// After this long without any route, blocks are only spooled. Queued, they would flood the route when it returns.
constexpr Duration kRouteTimeout = 1s;
// Surcharges and delays count by their logarithms: a busy route outweighs a long detour to an idle gateway, but not to
// a busy one. The surcharge evens out the gateways' loads well before any is full, and the delay reacts to a fault.
// The unit is the nearest gateway's distance, so that the prices' noise causes no detour on a small map.
constexpr double kSurchargeWeight = 1.1;
constexpr double kSurchargeScaleM = 3000;
constexpr double kDelayWeight = 2;
constexpr Duration kDelayScale = 300ms;
// Each overloaded gateway sheds until its queue has the same length, so only their shortages tell them apart. A tenth
// of a unit of shortage must outweigh the noise of the other terms.
constexpr double kShortageWeight = 12;
// A queue grows by the excess of its load, so its trend shows how many cameras must leave a second before its length
// does, and also when enough have left. The delay is extrapolated by the product of these.
constexpr double kTrendMemorySeconds = 0.7;
constexpr double kTrendWeight = 4;
constexpr double kPeakLoadDecaySeconds = 4;
constexpr double kSwitchMarginM = 3000;
// The share of the cameras that move at once approaches the first value, with the gain in units of the second. As many
// again follow in each such interval. Faster moves overload the other gateway before its price is known.
constexpr double kMaxSwitchShare = 0.8;
constexpr double kSwitchGainScaleM = 70'000;
constexpr double kSwitchIntervalSeconds = 6;
// A route whose surcharge is this multiple of its distance has little capacity to spare, and takes half of that share.
constexpr double kBusySurchargeRatio = 1.3;
// The first gateway to answer need not be the nearest, so a camera that has just started moves sooner.
constexpr std::uint64_t kStartupStatusCount = 16;
constexpr double kMinStartupGainM = 1000;
// A gateway that is this much farther has made itself a last resort, whatever the loads are.
constexpr double kImmediateSwitchMarginM = 150'000;
// A camera that has left a failed gateway returns within this time once that is better at all. The gateway has carried
// it before, and it returns once per failure, so this causes no oscillation.
constexpr double kMaxReturnSeconds = 6;
// Forces a switch, but ranks the gateway above one that is silent.
constexpr double kArchivePenaltyM = 250'000;
// Gateways notice the failure and the return of the archive itself at different times, which must move no camera.
constexpr Duration kMinQuorumDisagreement = 2s;
constexpr double kSilentGatewayPenaltyM = 1e6;

double compute_switch_share(const Route& target, double gain_m) {
  const double busy_ratio = target.congestion_surcharge_m / (kBusySurchargeRatio * std::max(1U, target.distance_m));
  return -kMaxSwitchShare * std::expm1(-std::max(0.0, gain_m - kSwitchMarginM) / kSwitchGainScaleM) /
         (1 + busy_ratio * busy_ratio);
}

}  // namespace

void GatewayClient::RouteLoad::update(const Route& route, Duration elapsed) {
  const double standing_delay_s = route.shortage.live * to_seconds(kDelayPerShortageLevel);
  mean_standing_delay_s =
      std::lerp(standing_delay_s, mean_standing_delay_s, std::exp(-to_seconds(elapsed) / kTrendMemorySeconds));
  const double delay_s = to_seconds(route.price) + kTrendWeight * (standing_delay_s - mean_standing_delay_s);
  value = kSurchargeWeight * std::log1p(route.congestion_surcharge_m / kSurchargeScaleM) +
          kDelayWeight * std::log1p(std::max(0.0, delay_s) / to_seconds(kDelayScale));
  peak = std::max(value, std::lerp(value, peak, std::exp(-to_seconds(elapsed) / kPeakLoadDecaySeconds)));
}

GatewayClient::GatewayClient(const NodeContext& context, const Key& camera_key, const ProtocolOptions& options,
                             MeshNode& mesh)
    : self_(context.id),
      boot_id_(context.boot_id),
      status_scope_{camera_key, context.id.index, SealPurpose::kStatus},
      feedback_scope_{camera_key, context.id.index, SealPurpose::kFeedback, context.boot_id},
      // Without link retries, half of all exchanges fail on a working route.
      max_unanswered_count_(options.link_retry_limit < 0 ? 4 : 16),
      mesh_(mesh),
      random_(mix_seed(static_cast<std::uint64_t>(context.boot_id), 1)) {}

std::optional<FeedbackMessage> GatewayClient::open_feedback(MonotonicTime now, GatewayId gateway, ByteView payload,
                                                            Duration age) {
  const auto match = contacts_.find(gateway);
  const std::optional<OpenedMessage> opened = open_message(feedback_scope_, payload);
  std::optional<FeedbackMessage> feedback = opened ? decode_feedback(opened->plaintext) : std::nullopt;
  if (!feedback || match == contacts_.end()) return std::nullopt;

  Contact& contact = match->second;
  const Duration max_round_trip = kMaxFirstRoundTrip * (is_in_handshake(contact) ? 1 : 2);
  const Duration round_trip = now - status_times_[feedback->status_counter % status_times_.size()];
  const bool is_same_boot = contact.echo && contact.echo->gateway_boot_id == opened->nonce.sender_boot_id;
  if ((is_same_boot && opened->nonce.counter <= contact.feedback_counter) ||
      static_cast<std::uint32_t>(status_counter_) - feedback->status_counter >= status_times_.size() ||
      (!contact.echo && round_trip > max_round_trip)) {
    return std::nullopt;
  }
  // The delay is between `age`, which omits the radios' queues, and `round_trip`. Later feedback may have been sent
  // long after its status, but for the first one the midpoint is off by at most half of max_round_trip.
  const Duration min_delay = std::min(age, round_trip);
  const Duration delay = contact.echo ? min_delay : (min_delay + round_trip) / 2;
  feedback->gateway_utc += delay;
  feedback->utc_uncertainty = round_trip - delay;
  contact.echo = {opened->nonce.sender_boot_id, feedback->gateway_time, now};
  contact.feedback_counter = opened->nonce.counter;
  contact.has_clock_bound = feedback->has_clock_bound;
  contact.unanswered_count = 0;
  if (!is_same_boot || contact.lacks_archive_quorum != feedback->lacks_archive_quorum) contact.quorum_change_time = now;
  contact.lacks_archive_quorum = feedback->lacks_archive_quorum;
  contact.is_turned_away = feedback->is_turned_away;
  contact.feedback_time = now;
  contact.load.shortage = feedback->grant.shortage;
  if (!is_same_boot || (feedback->watcher_count > 0 && !is_watched(now))) contact.status_time = kDistantPast;
  if (feedback->watcher_count > 0) {
    watched_until_ = now + kWatchedLinger;
    if (feedback->watcher_count >= watcher_count_ || now >= watcher_count_until_) {
      watcher_count_ = feedback->watcher_count;
      watcher_count_until_ = watched_until_;
    }
  }
  if (feedback->is_substream_requested) substream_requested_until_ = now + kWatchedLinger;
  return feedback;
}

bool GatewayClient::is_in_handshake(const Contact& contact) const {
  return !contact.has_clock_bound && contact.unanswered_count <= 4 * max_unanswered_count_;
}

bool GatewayClient::is_answering(const Contact& contact) const {
  return contact.has_clock_bound && contact.unanswered_count <= max_unanswered_count_;
}

bool GatewayClient::is_cut_off_from_archive(const Contact& contact) const {
  return contact.lacks_archive_quorum && std::ranges::any_of(contacts_, [&](const auto& entry) {
           const Contact& other = entry.second;
           const Duration overlap = std::min(contact.feedback_time, other.feedback_time) -
                                    std::max(contact.quorum_change_time, other.quorum_change_time);
           return !other.lacks_archive_quorum && overlap >= kMinQuorumDisagreement;
         });
}

Duration GatewayClient::get_status_interval(MonotonicTime now, GatewayId gateway) const {
  const Contact& contact = contacts_.at(gateway);
  const bool is_in_use = now - contact.primary_time < kPrimaryLinger;
  // On a route with queues an answer takes longer, and statuses and their answers pass the video.
  const Duration queue_interval = std::min(kIntervalPerPrice * get_route().price, kMaxQueueInterval);
  if (is_in_handshake(contact)) return std::max(kHandshakeInterval, queue_interval / 2);
  if (is_in_use) return kPrimaryInterval;
  if (contact.unanswered_count > 1) return std::max(kPrimaryInterval, 3 * queue_interval);
  return gateway == failed_primary_ && contact.lacks_archive_quorum ? std::max(kRecoveryInterval, 3 * queue_interval)
                                                                    : kStandbyInterval;
}

MonotonicTime GatewayClient::send_statuses(MonotonicTime now, StatusMessage status) {
  MonotonicTime deadline = kNever;
  for (const Route& route : mesh_.get_routing_table().get_routes()) {
    if (!route.is_reachable()) continue;
    Contact& contact = contacts_[route.gateway];
    status.is_primary = route.gateway == primary_;
    if (status.is_primary) contact.primary_time = now;
    if (now >= contact.status_time + get_status_interval(now, route.gateway)) {
      contact.status_time = now;
      ++contact.unanswered_count;
      status.is_watched = is_watched(now);
      status.echo = contact.echo;
      status_times_[++status_counter_ % status_times_.size()] = now;
      mesh_.send_packet(now, {.kind = PacketKind::kStatus, .gateway = route.gateway, .endpoint = self_},
                        seal_message(status_scope_, {boot_id_, status_counter_}, encode_status(status)));
    }
    deadline = std::min(deadline, contact.status_time + get_status_interval(now, route.gateway));
  }
  return deadline;
}

void GatewayClient::request_status() {
  if (primary_) contacts_[*primary_].status_time = kDistantPast;
}

double GatewayClient::compute_unloaded_cost_m(const Route& route) const {
  const Contact& contact = contacts_.at(route.gateway);
  return route.distance_m + double{route.airtime_surcharge_m} +
         (is_cut_off_from_archive(contact) || contact.is_turned_away ? kArchivePenaltyM : 0) +
         (is_answering(contact) ? 0 : kSilentGatewayPenaltyM);
}

GatewayClient::Choice GatewayClient::find_best_gateway(Duration elapsed) {
  const RoutingTable::Routes& routes = mesh_.get_routing_table().get_routes();
  double min_unloaded_cost_m = HUGE_VAL;
  for (const Route& route : routes) {
    if (!route.is_reachable()) continue;
    contacts_[route.gateway].load.update(route, elapsed);
    min_unloaded_cost_m = std::min(min_unloaded_cost_m, compute_unloaded_cost_m(route));
  }

  const Route* best = mesh_.get_routing_table().find_nearest_route();
  if (!best) return {};
  const double unit_m = best->distance_m;
  double best_cost_m = HUGE_VAL;
  double primary_cost_m = HUGE_VAL;
  for (const Route& route : routes) {
    if (!route.is_reachable()) continue;
    double cost_m = compute_unloaded_cost_m(route);
    if (cost_m > min_unloaded_cost_m + kImmediateSwitchMarginM) continue;
    const RouteLoad& load = contacts_.at(route.gateway).load;
    cost_m +=
        unit_m * ((route.gateway == primary_ ? load.value : load.peak) + kShortageWeight * std::log1p(load.shortage));
    if (route.gateway == primary_) primary_cost_m = cost_m;
    if (cost_m < best_cost_m) {
      best = &route;
      best_cost_m = cost_m;
    }
  }
  return {best, primary_cost_m - best_cost_m};
}

void GatewayClient::select_primary(MonotonicTime now, Duration elapsed) {
  const auto [best, gain_m] = find_best_gateway(elapsed);
  if (!best) {
    if (now - route_time_ > kRouteTimeout) primary_.reset();
    return;
  }
  route_time_ = now;
  const bool is_forced = std::isinf(gain_m);
  const bool is_starting = status_counter_ < kStartupStatusCount;
  const bool is_returning = best->gateway == failed_primary_ && gain_m > 0;
  const double share = compute_switch_share(*best, gain_m);
  const bool is_nearer = gain_m > 0 && best->distance_m + kMinStartupGainM < get_route().distance_m;
  const double switch_rate = share / kSwitchIntervalSeconds + (is_returning ? 1 / kMaxReturnSeconds : 0);
  // A uniform threshold spreads the cameras as independent draws would, but bounds each one's wait.
  switch_threshold_ -= to_seconds(elapsed) * switch_rate;
  const bool is_switching = is_forced || (is_starting && is_nearer) || share > switch_threshold_;
  if (is_switching || switch_rate == 0) switch_threshold_ = random_.draw_unit();
  if (!is_switching) return;

  if (best->gateway == failed_primary_) {
    failed_primary_.reset();
  } else if (!failed_primary_ && is_forced && !is_starting) {
    failed_primary_ = primary_;
    // It will come back without load.
    if (primary_) contacts_[*primary_].load = {};
  }
  primary_ = best->gateway;
  contacts_[*primary_].primary_time = now;
  request_status();
}

bool GatewayClient::is_connected() const {
  const Route* const route = primary_ ? mesh_.get_routing_table().find_route(*primary_) : nullptr;
  return route && route->is_reachable() && is_answering(contacts_.at(*primary_));
}

bool GatewayClient::can_save() const { return is_connected() && !contacts_.at(primary_.value()).lacks_archive_quorum; }

bool GatewayClient::has_failed(GatewayId gateway) const {
  const Route* const route = mesh_.get_routing_table().find_route(gateway);
  const Route* const primary_route = primary_ ? mesh_.get_routing_table().find_route(*primary_) : nullptr;
  return !route || !route->is_reachable() || !is_answering(contacts_.at(gateway)) ||
         (primary_route && route->distance_m > primary_route->distance_m + kImmediateSwitchMarginM);
}

// An isolated gateway stays reachable at a great distance, unless nearer ones displace it from the routing table.
bool GatewayClient::may_be_isolated(GatewayId gateway) const {
  const RoutingTable& table = mesh_.get_routing_table();
  const Route* const route = table.find_route(gateway);
  if (route && route->is_reachable()) return route->distance_m > get_route().distance_m + kImmediateSwitchMarginM;
  return std::cmp_equal(std::ranges::count_if(table.get_routes(), &Route::is_reachable), kMaxReachableRoutes);
}

RouteAdvertisement GatewayClient::get_route() const {
  const Route* const route = primary_ ? mesh_.get_routing_table().find_route(*primary_) : nullptr;
  return route ? *route : Route{};
}

}  // namespace ridgeline
