#include "mesh/link_sender.h"

#include <algorithm>
#include <bit>

namespace ridgeline {
namespace {

constexpr Duration kInitialAckTimeout = 20ms;
constexpr Duration kMinAckTimeoutMargin = 2ms;
constexpr int kMaxAmbiguousAckCount = 4;
// Several times the longest mean fade, and well inside the reroute time.
constexpr Duration kLinkDownSilence = 600ms;
// A failure is suspected after this long without any ack. The probe count excludes a stall of this node, and a round
// trip that is nearly as long.
constexpr Duration kSuspicionDelay = 250ms;
constexpr int kSuspicionProbeCount = 10;
// From this time without any ack, copies of each probe get through a fade, which is then not taken for a failure.
constexpr Duration kSuspicionCopyDelay = 150ms;
// After this, only a frame from the neighbor restarts probing.
constexpr Duration kMaxProbingDuration = 3s;
// Bounds the delay that probing adds to a fade, as a fraction of the fade.
constexpr int kInverseProbeBackoff = 10;
constexpr std::size_t kRestartWindowSize = 4;
// Mere doubling per round trip limits the throughput of a link with a long one.
constexpr std::size_t kWindowGrowthPerFrame = 4;
constexpr Duration kMaxRetryWait = 300ms;
// Times without any ack. The second leaves a resent packet time to arrive before the next block does.
constexpr Duration kProbeCopyDelay = 45ms;
constexpr Duration kReclaimDelay = 100ms;

// A fade lets 1 frame in 20 through: the newest frame arrived, and at most one of the five before it.
bool is_fade_in_progress(std::uint32_t reception_history) {
  return (reception_history & 1) != 0 && std::popcount(reception_history & 0b111110) <= 1;
}

}  // namespace

Duration LinkSender::get_ack_timeout() const {
  if (smoothed_round_trip_ == 0us) return kInitialAckTimeout;
  return smoothed_round_trip_ + std::max(kMinAckTimeoutMargin, 3 * round_trip_variation_);
}

Duration LinkSender::get_time_without_ack(MonotonicTime now) const {
  return is_idle() ? 0us : now - std::max(last_ack_time_, unanswered_since_);
}

bool LinkSender::is_failure_suspected(MonotonicTime now) const {
  return has_retries_ && unanswered_probe_count_ >= kSuspicionProbeCount &&
         get_time_without_ack(now) >= kSuspicionDelay;
}

void LinkSender::add_round_trip_sample(MonotonicTime now, MonotonicTime departure_time) {
  // The ack may answer a later probe. If that is so every time, the timeout is shorter than the round trip.
  ambiguous_ack_count_ =
      last_probe_time_ < departure_time ? 0 : std::min(ambiguous_ack_count_ + 1, kMaxAmbiguousAckCount);
  if (ambiguous_ack_count_ > 0 && ambiguous_ack_count_ < kMaxAmbiguousAckCount) return;
  // One stalled neighbor or host must not disable fade detection for the next seconds.
  const Duration sample = std::clamp(now - departure_time, Duration{100}, 2 * get_ack_timeout());
  if (smoothed_round_trip_ == 0us) smoothed_round_trip_ = sample;
  round_trip_variation_ += (std::chrono::abs(sample - smoothed_round_trip_) - round_trip_variation_) / 8;
  smoothed_round_trip_ += (sample - smoothed_round_trip_) / 8;
}

AckRequest LinkSender::make_ack_request() const {
  return {last_sequence_, static_cast<std::uint16_t>(std::max<std::size_t>(1, transmissions_.size()))};
}

AckRequest LinkSender::record_transmission(MonotonicTime departure_time, PacketPointer packet) {
  RIDGELINE_CHECK(!is_window_full());
  const Duration slack = packet->due_time - departure_time;
  transmissions_.push_back({std::move(packet), departure_time, slack});
  ++last_sequence_;
  needs_probe_copies_ = false;
  unanswered_since_ = std::min(unanswered_since_, departure_time);
  last_request_time_ = departure_time;
  return make_ack_request();
}

AckRequest LinkSender::record_probe(MonotonicTime departure_time) {
  last_request_time_ = departure_time;
  last_probe_time_ = departure_time;
  unanswered_probe_count_ = std::min(unanswered_probe_count_ + 1, kSuspicionProbeCount);
  const Duration time_without_ack = get_time_without_ack(departure_time);
  needs_probe_copies_ = (time_without_ack >= kProbeCopyDelay && retained_.has_timely_packet(departure_time)) ||
                        (time_without_ack >= kSuspicionCopyDelay && has_retries_ && is_up_);
  return make_ack_request();
}

void LinkSender::request_confirmation(MonotonicTime now) {
  if (unanswered_since_ != kNever && now - unanswered_since_ < kLinkDownSilence) return;
  unanswered_since_ = now;
  last_request_time_ = kDistantPast;
}

MonotonicTime LinkSender::get_probe_time() const {
  if (unanswered_since_ == kNever) return kNever;
  if (last_request_time_ < unanswered_since_) return unanswered_since_;
  return last_request_time_ +
         std::max(get_ack_timeout(), (last_request_time_ - unanswered_since_) / kInverseProbeBackoff);
}

void LinkSender::handle_ack(MonotonicTime now, const AckFrame& ack, LinkEstimator& estimator,
                            std::vector<PacketPointer>& unacked) {
  const std::size_t newer_count = static_cast<std::uint16_t>(last_sequence_ - ack.range.sequence);
  // The ack is a replay, or answers an earlier boot.
  if (newer_count > transmissions_.size()) return;

  const auto resolved_count = static_cast<int>(transmissions_.size() - newer_count);
  const Duration hold_time = has_retries_ ? RetainedPackets::estimate_hold_time(ack.advertisement) : 0us;
  last_ack_time_ = now;
  unanswered_probe_count_ = 0;
  retained_.release(now, hold_time);

  int received_count = 0;
  for (int age = resolved_count - 1; age >= 0; --age) {
    Transmission& transmission = transmissions_.front();
    const bool is_received = age < ack.range.span && ack.received[age];
    reception_history_ = reception_history_ << 1 | (is_received ? 1 : 0);
    if (is_received) {
      ++received_count;
      transmission.packet->is_acked = true;
      if (age == 0) add_round_trip_sample(now, transmission.departure_time);
      if (hold_time > 0us && !transmission.is_timed_out) retained_.add(now, std::move(transmission.packet));
    } else if (!transmission.is_timed_out) {
      unacked.push_back(std::move(transmission.packet));
    }
    transmissions_.pop_front();
  }
  if (resolved_count > 0) estimator.add_data(now, received_count, resolved_count);
  // A fade lets a few probes through. Without retries, the backlog sent on such an answer would be lost for good, so
  // after a silence in which data was lost, the window restarts small and grows with each acked frame.
  const bool restarts_window = !has_retries_ && get_silence(now) > 0us && received_count < resolved_count;
  window_size_ = restarts_window ? kRestartWindowSize
                                 : std::min(kAckWindowSize, window_size_ + kWindowGrowthPerFrame * received_count);
  is_up_ = true;
  // A stray frame, or one of many probes, does not show that the fade is over. The link stays silent, or packets would
  // be sent into it again and again.
  if (received_count > 0 ? is_fade_in_progress(reception_history_) : needs_probe_copies_) return;
  unanswered_since_ = transmissions_.empty() ? kNever : transmissions_.front().departure_time;
}

MonotonicTime LinkSender::handle_timeout(MonotonicTime now, Duration min_wait, std::vector<PacketPointer>& unacked) {
  if (is_idle()) return kNever;
  const Duration ack_timeout = get_ack_timeout();
  if (now < unanswered_since_ + ack_timeout) return unanswered_since_ + ack_timeout;

  const Duration silence = get_silence(now);
  if (silence >= kLinkDownSilence) is_up_ = false;
  if (get_time_without_ack(now) >= kReclaimDelay) retained_.reclaim(now, unacked);
  MonotonicTime deadline = kNever;
  for (Transmission& transmission : transmissions_) {
    if (transmission.is_timed_out) continue;
    const Duration wait = std::max(compute_max_wait(transmission.slack), min_wait);
    const MonotonicTime retry_time = transmission.departure_time + std::max(ack_timeout, std::min(wait, kMaxRetryWait));
    if (now < retry_time && silence < kLinkDownSilence) {
      deadline = std::min(deadline, retry_time);
    } else {
      transmission.is_timed_out = true;
      unacked.push_back(transmission.packet);
    }
  }
  if (silence >= kLinkDownSilence) transmissions_.clear();
  if (silence >= kMaxProbingDuration) unanswered_since_ = kNever;
  return deadline;
}

void LinkSender::list_working_set(WorkingSet& set) const {
  // A typical ack resolves the oldest few.
  constexpr std::size_t kListedPacketCount = 6;
  const std::span oldest(transmissions_.data(), std::min(kListedPacketCount, transmissions_.size()));
  set.add_elements(oldest);
  for (const Transmission& transmission : oldest) set.add_address(transmission.packet.get());
}

}  // namespace ridgeline
