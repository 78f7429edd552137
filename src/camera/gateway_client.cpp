#include "camera/gateway_client.h"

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
// a busy one.
constexpr double kMetresPerLogLoad = 12'000;
constexpr double kSurchargeScaleM = 1500;
constexpr Duration kPriceScale = 30ms;
constexpr double kSwitchMarginM = 1000;
// Switches per second, per metre of gain beyond the margin. Between two loaded gateways, six times the first rate makes
// the cameras oscillate. The second is added toward an idle gateway, and falls with its congestion and delay.
constexpr double kLoadedSwitchRate = 6e-7;
constexpr double kIdleSwitchRate = 3e-5;
constexpr double kIdleSurchargeM = 10'000;
constexpr double kPeakCostDecaySeconds = 4;
// The first gateway to answer need not be the nearest, so a camera that has just started moves sooner.
constexpr std::uint64_t kStartupStatusCount = 16;
// A difference that load cannot explain: the gateway has made itself a last resort.
constexpr double kImmediateSwitchMarginM = 150'000;
// A camera that has left a failed gateway returns as if it gained at least this, so within 7 s if that one is idle.
// The gateway has carried it before, and it returns once per failure, so this causes no oscillation.
constexpr double kMinReturnGainM = 5000;
// Forces a switch, but ranks the gateway above one that is silent.
constexpr double kArchivePenaltyM = 250'000;
// Gateways notice the failure and the return of the archive itself at different times, which must move no camera.
constexpr Duration kMinQuorumDisagreement = 2s;
constexpr double kSilentGatewayPenaltyM = 1e6;

}  // namespace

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

void GatewayClient::select_primary(MonotonicTime now, Duration elapsed) {
  const double peak_decay = std::exp(-to_seconds(elapsed) / kPeakCostDecaySeconds);
  const Route* best = nullptr;
  double best_cost = std::numeric_limits<double>::max();
  double primary_cost = std::numeric_limits<double>::max();
  for (const Route& route : mesh_.get_routing_table().get_routes()) {
    if (!route.is_reachable()) continue;
    Contact& contact = contacts_[route.gateway];
    contact.peak_surcharge_m = std::max<double>(route.congestion_surcharge_m, contact.peak_surcharge_m * peak_decay);
    contact.peak_price_s = std::max(to_seconds(route.price), contact.peak_price_s * peak_decay);
    const double cost =
        route.distance_m + double{route.uplink_surcharge_m} +
        kMetresPerLogLoad * std::log1p((route.airtime_surcharge_m + route.congestion_surcharge_m) / kSurchargeScaleM) +
        kMetresPerLogLoad * std::log1p(contact.peak_price_s / to_seconds(kPriceScale)) +
        (is_cut_off_from_archive(contact) || contact.is_turned_away ? kArchivePenaltyM : 0) +
        (is_answering(contact) ? 0 : kSilentGatewayPenaltyM);
    if (route.gateway == primary_) primary_cost = cost;
    if (cost < best_cost) {
      best = &route;
      best_cost = cost;
    }
  }
  if (!best) {
    if (now - route_time_ > kRouteTimeout) primary_.reset();
    return;
  }
  route_time_ = now;
  // Cameras move one by one, at a rate that grows with the gain, so that the costs can follow.
  const double gain_m = primary_cost - best_cost;
  const bool is_starting = status_counter_ < kStartupStatusCount && gain_m > kSwitchMarginM &&
                           best->congestion_surcharge_m < kSwitchMarginM / 2;
  const double rate_per_metre =
      kLoadedSwitchRate + kIdleSwitchRate * std::exp(-contacts_[best->gateway].peak_surcharge_m / kIdleSurchargeM -
                                                     contacts_[best->gateway].peak_price_s / to_seconds(kPriceScale));
  const bool is_returning = best->gateway == failed_primary_ && gain_m > 0;
  const double switch_rate =
      is_starting ? 1 : rate_per_metre * std::max(gain_m - kSwitchMarginM, is_returning ? kMinReturnGainM : 0);
  // A uniform threshold spreads the cameras as independent draws would, but bounds each one's wait to 1 / switch_rate.
  if (switch_progress_ == 0) switch_threshold_ = random_.draw_unit();
  switch_progress_ = switch_rate > 0 ? switch_progress_ + to_seconds(elapsed) * switch_rate : 0;
  if (gain_m > kImmediateSwitchMarginM || switch_progress_ > switch_threshold_) {
    switch_progress_ = 0;
    if (best->gateway == failed_primary_) {
      failed_primary_.reset();
    } else if (!failed_primary_ && gain_m > kImmediateSwitchMarginM && status_counter_ >= kStartupStatusCount) {
      failed_primary_ = primary_;
    }
    primary_ = best->gateway;
    contacts_[*primary_].primary_time = now;
    request_status();
  }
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
