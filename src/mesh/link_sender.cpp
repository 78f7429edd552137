#include "mesh/link_sender.h"

namespace ridgeline {
namespace {

// A packet is resent once this many probes have had no answer. The neighbor answers a probe by two paths, so even one
// unanswered probe shows that the forward direction has failed. Waiting longer saves the remaining duplicates.
constexpr int kResendProbeCount = 3;
// A packet that has already waited this long is resent at the first timeout, unless the route has a queue, or the
// timeout exceeds the least round trip by so much that jitter explains the silence as well as a fade.
constexpr Duration kUrgentLateAge = 15ms;
constexpr Duration kRelaxedLateAge = 80ms;
constexpr Duration kMaxSpeculationPrice = 15ms;
constexpr Duration kMaxSpeculationJitter = 11ms;
// Beyond this, three probes take half of a block's duration, so a route without a queue resends at the first timeout.
constexpr Duration kLongTimeout = 60ms;
// A timeout within the airtime of this many frames comes from a slow radio, which has none to spare for needless
// resends.
constexpr std::size_t kLongTimeoutFrames = 40;
// Below this price it does, since no node of the route has a queue.
constexpr Duration kIdlePrice = 1ms;
// An essential packet that needs more transmissions is on links that also lose most probes, so it waits for none.
constexpr int kMaxProbedTransmissions = 2;
// A round trip or ack delay that exceeds the usual one by more is a stall. Counted in full, it would hide the next
// fade. The first limit covers the queues in two loaded radios.
constexpr Duration kMaxExcessRoundTrip = 40ms;
constexpr Duration kMaxExcessAckDelay = 20ms;
// Only this much of the least round trip delays the next probe, so a long link has several on their way at once.
constexpr Duration kMaxProbeRoundTrip = 25ms;
constexpr Duration kMinProbeInterval = 2ms;
constexpr Duration kMaxProbeInterval = 80ms;
// An answer through a common neighbor takes three or four hops instead of two, but is not delayed for a batch.
constexpr double kProbeGain = 1.3;
// On a sole link, late packets repeat at this share of the timeout, so that they cross as soon as the fade ends.
constexpr double kRepeatGain = 0.4;
// After this many, a packet is resent even without budget.
constexpr int kMaxProbeCount = 10;
// The probe interval is at least this fraction of the silence so far, which makes the backoff exponential.
constexpr int kInverseProbeBackoff = 4;
// Six times the mean of the longest fades. The link then goes down, and routes avoid it.
constexpr Duration kLinkTimeout = 600ms;
// The same for a link that packets wait for. A probe needs both directions, so rare ones miss the gaps between fades,
// and a route that has been withdrawn takes far longer to return than its link.
constexpr int kAwaitedInverseProbeBackoff = 16;
constexpr Duration kAwaitedLinkTimeout = 1600ms;
// A link that is down is probed for this long. After that, the neighbor's beacons or data start the probes again.
constexpr Duration kMaxProbeDuration = 5s;
// A neighbor that acks later than this is short of CPU time, and more frames would only wait in its socket.
constexpr Duration kMaxAckDelay = 45ms;
constexpr std::size_t kMinWindowSize = 4;
// With fewer frames, another program's queue in the radio would keep the Pacer's rate from rising.
constexpr std::size_t kMinRadioWindowSize = 8;
constexpr Duration kSlowFrameAirtime = 8ms;
// A link is slow from either of these delays on. An ack waits in the nodes at both ends, and behind a burst.
constexpr Duration kMinStandingDelay = 60ms;
constexpr Duration kMinNodeDelay = 7ms;
constexpr int kAckWaitPerNodeDelay = 3;
// These keep the time until a dead neighbor's link goes down below 2 s.
constexpr Duration kMaxSlowTimeout = 600ms;
constexpr Duration kMaxSlowLinkTimeoutIncrease = 1s;
constexpr Duration kMaxSlowProbeInterval = 300ms;
// A slow link's queue drains once it is avoided, but would return with the next burst.
constexpr Duration kLagLifetime = 10s;
constexpr Duration kMaxLag = 200ms;
// After that lag, the link gets no whole burst until its window has grown again.
constexpr std::size_t kSlowLinkWindowSize = 4;

}  // namespace

AckRequest LinkSender::make_data_request() const {
  return {static_cast<std::uint16_t>((sequence_ + 1) % kLinkSequenceCount),
          static_cast<std::uint16_t>(frames_.size() + 1)};
}

void LinkSender::record_transmission(const Pacer::Prediction& prediction, PacketPointer packet, bool is_sole_link) {
  sequence_ = make_data_request().sequence;
  standing_delay_.expire_samples(prediction.send_time);
  if (is_idle()) deadline_ = prediction.departure_time + get_timeout();
  frames_.push_back({std::move(packet), prediction, is_sole_link});
}

AckRequest LinkSender::make_probe_request() const {
  return {sequence_, static_cast<std::uint16_t>(std::max<std::size_t>(frames_.size(), 1))};
}

void LinkSender::record_probe(const Pacer::Prediction& prediction) {
  const MonotonicTime departure_time = prediction.departure_time;
  probes_.push_back(prediction);
  ++probe_count_;
  // The silence includes any pause of this node, during which it sent no probe.
  const Duration silence = std::min(get_silence(departure_time), is_up_ ? kLinkTimeout : kMaxProbeDuration);
  const Duration timeout = round_trip_.get_timeout() - std::max(0us, get_base_round_trip() - kMaxProbeRoundTrip);
  const auto interval =
      std::chrono::duration_cast<Duration>(timeout * (std::exchange(is_repeating_, false) ? kRepeatGain : kProbeGain));
  const Duration backoff = silence / (is_awaited_ ? kAwaitedInverseProbeBackoff : kInverseProbeBackoff);
  deadline_ = departure_time + std::max({std::clamp(interval, kMinProbeInterval, kMaxProbeInterval), backoff,
                                         std::min(get_slow_delay(), kMaxSlowProbeInterval)});
}

void LinkSender::request_probe(MonotonicTime now) {
  if (!is_silent()) silence_time_ = deadline_ = now;
}

void LinkSender::handle_ack(const AckTiming& timing, const AckFrame& ack, Transmitter& transmitter) {
  // The frames after the acked one may still be on their way. A link keeps order, so the others' fate is known.
  const std::size_t later_count = (sequence_ - ack.range.sequence) % kLinkSequenceCount;
  const std::size_t resolved_count = frames_.size() - std::min(later_count, frames_.size());
  const bool echoes_data = resolved_count > 0 && ack.received[0] && !ack.answers_probe;
  if (!ack.is_indirect) {
    add_delay_samples(timing, ack, echoes_data ? &frames_[resolved_count - 1] : nullptr, transmitter.pacer);
    resize_window(timing.now, ack.max_ack_delay, transmitter.pacer);
  }

  int received_count = 0;
  std::size_t received_bytes = 0;
  std::size_t lost_bytes = 0;
  for (std::size_t bit = resolved_count; bit-- > 0; frames_.pop_front()) {
    SentFrame& frame = frames_.front();
    abandoned_count_ -= frame.is_abandoned ? 1 : 0;
    const bool is_received = bit < ack.range.span && ack.received[bit];
    (is_received ? received_bytes : lost_bytes) += frame.packet->payload.size();
    detect_overflow(timing.now, frame, is_received, transmitter);
    if (is_received) {
      frame.packet->is_acked = true;
      transmitter.resend_budget.record_delivery();
      ++received_count;
      transmitter.spurious_resend_count += frame.is_abandoned ? 1 : 0;
    } else if (frame.is_abandoned) {
      transmitter.resend_budget.refund_token();
    } else {
      transmitter.retries.push_back(std::move(frame.packet));
    }
  }
  if (resolved_count > 0) estimator_.add_data(timing.now, received_count, static_cast<int>(resolved_count));
  health_.record_ack(timing.now, ack.is_indirect, received_bytes, lost_bytes);

  if (ack.is_direct_probe_lost && is_silent()) return;
  is_up_ = true;
  silence_time_ = kNever;
  probe_count_ = 0;
  // The oldest unacked frame arrived after the acked one, however long the radio has held both.
  const MonotonicTime departure_time = frames_.empty() ? kNever : frames_.front().prediction.departure_time;
  deadline_ = frames_.empty() ? kNever : std::max(departure_time + get_timeout(), timing.now + get_timeout() / 2);
}

void LinkSender::detect_overflow(MonotonicTime now, const SentFrame& frame, bool is_received,
                                 Transmitter& transmitter) {
  // Control packets lead a batch, and being short, they are lost less often.
  if (frame.packet->header.kind > PacketKind::kBackfill) return;
  if (frame.prediction.send_time != batch_.send_time) {
    if (transmitter.overflow_detector.add_batch(batch_.is_first_received, batch_.is_last_received))
      transmitter.pacer.record_overflow(now);
    batch_ = {frame.prediction.send_time, is_received};
  }
  batch_.is_last_received = is_received;
}

void LinkSender::add_delay_samples(const AckTiming& timing, const AckFrame& ack, const SentFrame* echoed_frame,
                                   Pacer& pacer) {
  const Duration excess_delay = base_delay_.add_sample(timing.now, timing.one_way_delay);
  // When the radio slows, every link falls silent, and most acks answer probes. A long ack delay may have been clamped.
  const std::optional<Pacer::Prediction> probe = take_probe(timing.echo_time);
  const Pacer::Prediction* prediction = probe && ack.min_ack_delay <= kMaxAckDelay ? &*probe : nullptr;
  if (echoed_frame) prediction = &echoed_frame->prediction;
  const Duration lag =
      prediction ? pacer.add_delay_sample(timing.now, *prediction, excess_delay, base_delay_.is_settled()) : 0us;
  if (lag > get_lag(timing.now)) {
    lag_ = std::min(lag, kMaxLag);
    lag_time_ = timing.now;
    if (lag_ == kMaxLag) window_size_ = kSlowLinkWindowSize;
  }
  // The timer runs for the oldest unacked frame, which waited longest for this ack.
  const MonotonicTime departure_time = echoed_frame ? echoed_frame->prediction.departure_time : timing.echo_time;
  base_round_trip_.add_sample(timing.now, timing.now - timing.echo_time - ack.min_ack_delay);
  standing_delay_.add_sample(timing.now, timing.now - timing.echo_time - get_base_round_trip());
  const Duration round_trip = std::min(timing.now - departure_time - ack.min_ack_delay,
                                       get_base_round_trip() + kMaxExcessRoundTrip + pacer.get_ambient_delay());
  const Duration ack_delay = std::min(ack.max_ack_delay, round_trip_.get_timeout() + kMaxExcessAckDelay);
  round_trip_.add_sample(std::max(0us, round_trip) + ack_delay);
}

bool LinkSender::has_long_timeout(const Pacer& pacer, Duration price) const {
  const Duration slow_radio_timeout =
      price < kIdlePrice ? 0us : pacer.compute_airtime(kLongTimeoutFrames * kMaxFrameBytes);
  return round_trip_.get_timeout() > std::max(kLongTimeout, slow_radio_timeout);
}

Duration LinkSender::get_slow_delay() const {
  const Duration standing_delay = standing_delay_.get_delay();
  return std::max(standing_delay > kMinStandingDelay ? standing_delay : 0us,
                  node_delay_ > kMinNodeDelay ? kAckWaitPerNodeDelay * node_delay_ : 0us);
}

Duration LinkSender::get_timeout() const {
  return std::max(round_trip_.get_timeout(), std::min(get_slow_delay() * 3 / 2, kMaxSlowTimeout));
}

Duration LinkSender::get_lag(MonotonicTime now) const {
  const Duration age = now - lag_time_;
  return age < kLagLifetime ? lag_ - lag_ * age.count() / kLagLifetime.count() : 0us;
}

std::optional<Pacer::Prediction> LinkSender::take_probe(MonotonicTime echo_time) {
  // The echoed time is a difference of two rounded ones.
  constexpr Duration kTolerance = LinkTicks{2};
  std::optional<Pacer::Prediction> probe;
  for (; !probes_.empty() && probes_.front().send_time <= echo_time + kTolerance; probes_.pop_front()) {
    if (probes_.front().send_time >= echo_time - kTolerance) probe = probes_.front();
  }
  return probe;
}

// Additive increase and multiplicative decrease, so that the senders to one slow node share it evenly.
void LinkSender::resize_window(MonotonicTime now, Duration ack_delay, const Pacer& pacer) {
  const std::size_t min_size = ack_delay > kMaxAckDelay ? kMinWindowSize : kMinRadioWindowSize;
  // A slow radio's rate is uncertain, and its own retries hide from the Pacer, so the window bounds its queue too.
  if (standing_delay_.get_delay() > kMinStandingDelay && pacer.compute_airtime(kMaxFrameBytes) > kSlowFrameAirtime)
    ack_delay = std::max(ack_delay, standing_delay_.get_delay());
  if (ack_delay <= kMaxAckDelay) {
    window_size_ = std::min(window_size_ + 1, kAckWindowSize);
  } else if (now - window_time_ > ack_delay) {
    window_time_ = now;
    window_size_ = std::max(std::min(window_size_, frames_.size()) * 3 / 4, min_size);
  }
}

void LinkSender::handle_timeout(MonotonicTime now, Duration price, Transmitter& transmitter) {
  if (now < deadline_) return;
  silence_time_ = std::min(silence_time_, now);
  if (!frames_.empty()) is_awaited_ = !transmitter.has_retries && frames_.back().is_sole_link;
  const Duration link_timeout =
      (is_awaited_ ? kAwaitedLinkTimeout : kLinkTimeout) + std::min(2 * get_slow_delay(), kMaxSlowLinkTimeoutIncrease);
  const bool has_failed = get_silence(now) > link_timeout && probe_count_ > kResendProbeCount;
  const Duration jitter = round_trip_.get_timeout() - get_base_round_trip();
  const bool may_speculate =
      price < kMaxSpeculationPrice &&
      jitter < std::max(kMaxSpeculationJitter, 2 * get_base_round_trip() - kMaxSpeculationJitter);
  const bool is_probing_too_slow = price < kMaxSpeculationPrice && has_long_timeout(transmitter.pacer, price);
  for (SentFrame& frame : frames_) {
    if (frame.is_abandoned) continue;
    const bool is_urgent = frame.packet->is_urgent();
    const bool is_late =
        may_speculate && now - frame.packet->origin_time > (is_urgent ? kUrgentLateAge : kRelaxedLateAge);
    const bool is_urgent_on_sole_link = is_urgent && frame.is_sole_link;
    const bool is_essential = frame.packet->is_essential();
    const bool skips_probes =
        !is_slow() && (is_probing_too_slow || is_urgent_on_sole_link || is_late ||
                       (is_essential && frame.packet->transmission_count > kMaxProbedTransmissions));
    const bool repeats = is_urgent_on_sole_link && is_late;
    const bool is_overdue = now >= frame.prediction.departure_time + get_timeout();
    is_repeating_ |= repeats;
    frame.is_abandoned = has_failed || repeats ||
                         (is_overdue && (skips_probes || probe_count_ >= kResendProbeCount) &&
                          (probe_count_ >= kMaxProbeCount || transmitter.resend_budget.take_token(is_essential)));
    if (!frame.is_abandoned) continue;
    transmitter.retries.push_back(frame.packet);
    ++abandoned_count_;
    ++transmitter.speculative_resend_count;
  }
  if (!has_failed) return;
  is_up_ = false;
  frames_.clear();
  abandoned_count_ = 0;
  if (get_silence(now) < kMaxProbeDuration) return;
  silence_time_ = deadline_ = kNever;
  probe_count_ = 0;
}

}  // namespace ridgeline
