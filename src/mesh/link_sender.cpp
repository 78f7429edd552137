#include "mesh/link_sender.h"

namespace ridgeline {
namespace {

// From any of these on, needless frames would crowd out the video.
constexpr Duration kMaxSparePrice = 15ms;
constexpr Duration kMaxSpareCpuDelay = 7ms;
constexpr Duration kMaxCheapFrameAirtime = 4ms;
// A packet is resent after this many timeouts that show its loss.
constexpr int kUrgentTimeoutCount = 1;
constexpr int kRelaxedTimeoutCount = 2;
constexpr int kCongestedTimeoutCount = 3;
constexpr int kMaxTimeoutCount = 12;
// An essential packet that needs more transmissions is on links that also lose most probes, so it waits for none.
constexpr int kMaxProbedTransmissions = 2;
// Jitter can make timeouts so long that waiting for probes makes blocks late. On a busier radio, or one that retries,
// load may be the cause.
constexpr Duration kMaxProbedTimeout = 45ms;
constexpr double kMaxIdleUtilization = 0.4;
// Where a higher share of the missing acks had been lost themselves, a timeout says little.
constexpr double kMaxAckLossShare = 0.2;
// A copy of an ack saves a probe's round trip, and costs two wake-ups and channel accesses. That pays for an urgent
// packet that has lost time already, on a link whose last ack is too old to rule out a fade, and with cheap access.
constexpr Duration kMinDelayedPacketAge = 25ms;
constexpr Duration kMinAckCopyIdleTime = 10ms;
constexpr Duration kMaxAckCopyAccessTime = 50us;
// A trailer costs as much CPU time as an ack. It pays where noise could take a whole aggregate.
constexpr std::size_t kMaxTrailedFrameCount = 2;
constexpr std::size_t kMinTrailedPayloadBytes = 300;
// A small part of the radio's window.
constexpr Duration kMaxDeferredAirtime = 4ms;
// A probe that no packet waits for leaves with the node's next wake-up, or at the latest after this long.
constexpr Duration kMaxProbeDelay = 50ms;
// A neighbor that acks later than this is short of CPU time, and more frames would only wait in its socket.
constexpr Duration kMaxAckDelay = 45ms;
// A backlog that has built up for longer holds too much of each of its blocks.
constexpr Duration kMaxConfirmedIdleTime = 250ms;
// What a link may have in flight while it needs an ack.
constexpr std::size_t kTrialFrameCount = 4;
constexpr Duration kMaxTimeout = 600ms;
// Waits for a contended channel have a long tail, so a timeout covers this many more of their mean.
constexpr double kContendedWaitCount = 8;
// From this weight on, the radio is taken to have that cost.
constexpr double kMinCostWeight = 0.5;
// A longer timeout comes from jitter or a queue, which repeats and deferred acks would only lengthen.
constexpr Duration kMaxRepeatTimeout = 20ms;
// A busier radio has no airtime for frames that may be lost, and its silence may be a slowdown.
constexpr double kMaxBlindUtilization = 0.7;
// The rest of a silent link's sequence numbers is left to new frames.
constexpr std::size_t kMaxRepeatingFrameCount = kAckWindowSize / 4;
// The interval of the probes that packets wait for, as a share of the timeout, and their greatest share of the airtime.
constexpr double kAwaitedProbeGain = 0.3;
constexpr int kInverseProbeShare = 20;
constexpr std::size_t kProbeBytes = 32;
// While the radio is stalled, the interval is at least this fraction of the stall.
constexpr int kInverseStallBackoff = 2;
// A withdrawn route takes far longer to return than its link. This keeps a dead neighbor's detection below 2 s.
constexpr Duration kMaxLinkTimeoutExtension = 1s;

}  // namespace

bool LinkSender::NodeState::is_short_of_cpu_time() const { return cpu_delay > kMaxSpareCpuDelay; }

LinkSender::LinkSender(ChannelScheduler& channel, NodeState& node) : channel_(&channel), node_(node) {
  model_.assume_frame_airtime(channel.get_frame_airtime());
}

// A link that has been idle has no recent round trips, so the wait in its radio counts as well. A first timeout
// usually causes only a probe, so it may come early unless probes take scarce CPU time.
Duration LinkSender::get_timeout() const {
  const Duration timeout = node_.is_short_of_cpu_time() ? model_.get_timeout() : model_.get_short_timeout();
  const ChannelMeter& meter = channel_->get_meter();
  const auto wait =
      std::chrono::ceil<Duration>((2 + kContendedWaitCount * meter.get_contention_weight()) * meter.get_wait());
  return std::min(kMaxTimeout, std::max(timeout, model_.get_min_round_trip() + wait));
}

bool LinkSender::are_frames_cheap() const {
  return !node_.is_short_of_cpu_time() && model_.get_frame_airtime() < kMaxCheapFrameAirtime;
}

bool LinkSender::has_spare_capacity() const { return node_.price < kMaxSparePrice && are_frames_cheap(); }

bool LinkSender::tolerates_fades() const {
  return node_.has_retries && channel_->get_meter().get_retry_weight() < kMinCostWeight;
}

bool LinkSender::can_send(MonotonicTime now) const {
  // A link that has been idle may be in a fade, which without retries would take the head of a backlog for good.
  const bool needs_ack = is_neighbor_late_ || (!node_.has_retries && now - ack_time_ > kMaxConfirmedIdleTime);
  return (!is_silent() || tolerates_fades()) && !is_window_full() &&
         (!needs_ack || frames_.size() < kTrialFrameCount) && channel_->has_room(now, is_silent());
}

std::size_t LinkSender::get_min_aggregate_size() const { return node_.is_short_of_cpu_time() ? kTrialFrameCount : 1; }

bool LinkSender::needs_ack_copy(MonotonicTime now, std::span<const PacketPointer> packets) const {
  if (!node_.has_retries || channel_->get_meter().get_access_time() > kMaxAckCopyAccessTime) return false;
  if (is_silent()) return are_frames_cheap();
  return now - ack_time_ >= kMinAckCopyIdleTime && has_spare_capacity() &&
         model_.get_ack_loss_share() > kMaxAckLossShare &&
         std::ranges::any_of(packets, [&](const PacketPointer& packet) {
           return packet->is_urgent() && now - packet->origin_time >= kMinDelayedPacketAge;
         });
}

bool LinkSender::needs_trailer(std::span<const PacketPointer> packets) const {
  return packets.size() <= kMaxTrailedFrameCount && packets.back()->payload.size() >= kMinTrailedPayloadBytes &&
         has_spare_capacity() && tolerates_fades() && !health_.is_degraded();
}

// Such an ack is read by the timeout at the latest. That must be soon, and the window must not need it.
bool LinkSender::allows_deferred_ack(std::size_t frame_count) const {
  const Airtime unacked_airtime = model_.get_frame_airtime() * static_cast<int>(frames_.size() + frame_count);
  return !is_silent() && has_spare_capacity() && tolerates_fades() && get_timeout() < kMaxRepeatTimeout &&
         unacked_airtime < kMaxDeferredAirtime;
}

AckRequest LinkSender::make_data_request() const {
  return {static_cast<std::uint16_t>((sequence_ + 1) % kLinkSequenceCount),
          static_cast<std::uint16_t>(frames_.size() + 1)};
}

void LinkSender::record_transmission(const ChannelScheduler::Reservation& reservation, PacketPointer packet,
                                     bool is_sole_link, bool has_ack_copy) {
  sequence_ = make_data_request().sequence;
  if (!is_silent() && (frames_.empty() || frames_.back().get_send_time() != reservation.prediction.send_time))
    model_.add_batch(reservation.prediction.send_time);
  const bool is_conclusive = has_ack_copy || model_.get_ack_loss_share() <= kMaxAckLossShare;
  frames_.push_back({std::move(packet), reservation, is_sole_link, is_conclusive});
  if (frames_.front().get_send_time() != reservation.prediction.send_time) return;
  // A copy takes one more hop.
  const Duration copy_delay = has_ack_copy ? model_.get_min_round_trip() / 2 : 0us;
  loss_detector_.set_ack_deadline(reservation.prediction.departure_time + get_timeout() + copy_delay);
}

AckRequest LinkSender::make_probe_request() const {
  return {sequence_, static_cast<std::uint16_t>(std::max<std::size_t>(frames_.size(), 1))};
}

Duration LinkSender::compute_min_probe_interval() const {
  if (!are_frames_cheap()) return get_timeout();
  const Airtime airtime = model_.compute_airtime(kProbeBytes) + channel_->get_meter().get_access_time();
  return std::max({std::chrono::duration_cast<Duration>(kAwaitedProbeGain * get_timeout()),
                   std::chrono::ceil<Duration>(kInverseProbeShare * airtime)});
}

void LinkSender::record_probe(MonotonicTime now, MonotonicTime departure_time) {
  probe_backlog_ = departure_time - now;
  // The answer may return through a common neighbor, which takes one more hop.
  const Duration timeout = std::min(get_timeout() + model_.get_min_round_trip() / 2, kMaxTimeout / 2);
  const Duration stall_interval = channel_->get_stall_duration(now) / kInverseStallBackoff;
  loss_detector_.record_probe(departure_time, timeout,
                              std::max(std::min(compute_min_probe_interval(), timeout), stall_interval));
}

void LinkSender::await_link() {
  if (is_silent()) loss_detector_.await_link(compute_min_probe_interval());
}

void LinkSender::handle_ack(const AckTiming& timing, const AckFrame& ack) {
  // The frames after the acked one may still be on their way. A link keeps order, so the others' fate is known.
  const std::size_t later_count = (sequence_ - ack.range.sequence) % kLinkSequenceCount;
  const std::size_t resolved_count = frames_.size() - std::min(later_count, frames_.size());
  const bool echoes_data = resolved_count > 0 && ack.received[0] && !ack.answers_probe;
  const auto reservation =
      resolved_count > 0 ? frames_[resolved_count - 1].reservation : ChannelScheduler::Reservation{};
  ChannelScheduler::DelaySample sample{.round_trip = timing.now - timing.echo_time};
  const Airtime lost_airtime = resolve_frames(timing.now, ack, resolved_count);
  // A probe leaves too long after the lost frames to have waited behind them.
  if (echoes_data) sample.lost_airtime = lost_airtime;
  channel_->confirm_departure(reservation);
  sample.excess_delay = model_.add_one_way_delay(timing.now, timing.one_way_delay);
  // When a radio slows, its links fall silent, and most acks answer probes.
  const ChannelScheduler::Reservation probe{{timing.echo_time, timing.echo_time + probe_backlog_}};
  if (echoes_data || (is_silent() && is_up())) channel_->add_delay_sample(echoes_data ? reservation : probe, sample);
  if (!ack.is_indirect) {
    ack_time_ = timing.now;
    is_neighbor_late_ = ack.max_ack_delay > kMaxAckDelay;
    // The timer runs for the oldest aggregate, which waited longest for this ack.
    const MonotonicTime departure_time = echoes_data ? reservation.prediction.departure_time : timing.echo_time;
    model_.add_round_trip(timing.now, sample.round_trip - ack.min_ack_delay);
    model_.add_ack_time(
        timing.now - departure_time +
        std::max(0us, ack.max_ack_delay - std::chrono::round<std::chrono::milliseconds>(ack.min_ack_delay)));
  }

  loss_detector_.record_ack();
  // The neighbor has waited in vain for the rest of an aggregate, and has just shown that its acks arrive.
  for (SentFrame& frame : frames_) {
    if (!echoes_data || frame.get_send_time() != reservation.prediction.send_time) break;
    frame.is_timeout_conclusive |= ack.range.has_successor && ack.min_ack_delay >= kMinSuccessorTimeout;
  }
  // The oldest unacked frame arrived after the acked one, however long the radio has held both.
  loss_detector_.set_ack_deadline(frames_.empty() ? kNever
                                                  : std::max(compute_ack_deadline(), timing.now + get_timeout() / 2));
}

MonotonicTime LinkSender::compute_ack_deadline() const {
  const auto end = std::ranges::find_if(
      frames_, [&](const SentFrame& frame) { return frame.get_send_time() != frames_.front().get_send_time(); });
  return std::prev(end)->get_departure_time() + get_timeout();
}

Airtime LinkSender::resolve_frames(MonotonicTime now, const AckFrame& ack, std::size_t frame_count) {
  // A direct ack that came in time says nothing about the cause of timeouts.
  if (frame_count > 0 && (is_silent() || ack.is_indirect))
    model_.add_missing_ack(frame_count <= ack.range.span && ack.received[frame_count - 1]);
  const MonotonicTime newest_send_time = frame_count > 0 ? frames_[frame_count - 1].get_send_time() : kNever;
  Airtime lost_airtime{};
  int received_count = 0;
  int batch_count = 0;
  MonotonicTime send_time = kNever;
  std::size_t received_bytes = 0;
  std::size_t lost_bytes = 0;
  for (std::size_t bit = frame_count; bit-- > 0; frames_.pop_front()) {
    SentFrame& frame = frames_.front();
    abandoned_count_ -= frame.is_abandoned ? 1 : 0;
    batch_count += std::exchange(send_time, frame.get_send_time()) != frame.get_send_time() ? 1 : 0;
    const bool is_received = bit < ack.range.span && ack.received[bit];
    const std::size_t size_bytes = frame.packet->payload.size();
    (is_received ? received_bytes : lost_bytes) += size_bytes;
    detect_overflow(now, frame, is_received);
    if (is_received) {
      frame.packet->is_acked = true;
      ++received_count;
      node_.spurious_resend_count += frame.is_abandoned ? 1 : 0;
      continue;
    }
    if (frame.get_send_time() == newest_send_time) lost_airtime += model_.compute_airtime(size_bytes);
    if (!frame.is_abandoned) node_.retries.push_back(std::move(frame.packet));
  }
  if (lost_bytes > 0) channel_->get_meter().record_loss(model_.compute_airtime(lost_bytes));
  if (frame_count > 0) {
    model_.add_data(now, received_count, static_cast<int>(frame_count), batch_count);
    channel_->get_meter().add_reception_sample(frame_count - received_count, frame_count);
  }
  health_.record_ack(now, ack.is_indirect, received_bytes, lost_bytes);
  return lost_airtime;
}

void LinkSender::detect_overflow(MonotonicTime now, const SentFrame& frame, bool is_received) {
  // Control packets lead a batch, and being short, they are lost less often.
  if (frame.packet->header.kind > PacketKind::kBackfill) return;
  if (frame.get_send_time() != batch_.send_time) {
    channel_->add_batch_result(now, batch_.is_first_received, batch_.is_last_received);
    batch_ = {frame.get_send_time(), is_received};
  }
  batch_.is_last_received = is_received;
}

MonotonicTime LinkSender::get_deadline() const {
  const bool is_bypassed =
      is_silent() && !loss_detector_.is_awaited() && !frames_.empty() && get_in_flight_count() == 0;
  return loss_detector_.get_deadline() + (is_bypassed ? kMaxProbeDelay : 0us);
}

void LinkSender::handle_timeout(MonotonicTime now) {
  if (now < loss_detector_.get_deadline()) return;
  if (!is_silent()) model_.add_timeout();
  const Duration timeout = get_timeout();
  const bool has_no_alternative = !frames_.empty() && frames_.back().is_sole_link;
  const Duration extension = has_no_alternative && !node_.has_retries ? kMaxLinkTimeoutExtension : 2 * timeout;
  const bool has_failed = loss_detector_.handle_timeout(now, std::min(extension, kMaxLinkTimeoutExtension));
  if (has_no_alternative) await_link();
  if (has_no_alternative && can_send_blindly(timeout) && get_silence(now) > kMaxRepeatTimeout &&
      channel_->get_meter().get_utilization() < kMaxBlindUtilization)
    release_window(now - timeout);
  for (SentFrame& frame : frames_) {
    if (!frame.is_abandoned && (has_failed || should_resend(now, frame, timeout))) abandon_frame(frame);
  }
  if (!has_failed || frames_.empty()) return;
  channel_->confirm_departure(frames_.back().reservation);
  frames_.clear();
  abandoned_count_ = 0;
}

bool LinkSender::can_send_blindly(Duration timeout) const {
  return tolerates_fades() && are_frames_cheap() && timeout < kMaxRepeatTimeout;
}

// Only the acks may be in a fade. New frames then still arrive, and otherwise they take airtime that has no other use.
void LinkSender::release_window(MonotonicTime departure_time) {
  const auto end = std::ranges::find_if(
      frames_, [&](const SentFrame& frame) { return frame.get_departure_time() > departure_time; });
  if (end != frames_.begin()) channel_->confirm_departure(std::prev(end)->reservation);
}

// Load only raises the count.
int LinkSender::compute_required_timeout_count(const SentFrame& frame) const {
  if (!are_frames_cheap()) return kCongestedTimeoutCount;
  const Packet& packet = *frame.packet;
  int count = kCongestedTimeoutCount;
  if (has_spare_capacity()) {
    if (frame.is_sole_link || (packet.is_essential() && packet.transmission_count > kMaxProbedTransmissions)) return 0;
    if (packet.header.kind == PacketKind::kVideo && get_timeout() > kMaxProbedTimeout && tolerates_fades() &&
        channel_->get_meter().get_utilization() < kMaxIdleUtilization)
      return 0;
    count = packet.is_urgent() ? kUrgentTimeoutCount : kRelaxedTimeoutCount;
    // On a half-duplex radio, acks wait behind other neighbors' frames, and a duplicate takes twice its airtime.
    if (channel_->get_meter().get_reception_weight() >= kMinCostWeight) ++count;
  }
  // An unsteady link loses most answers to probes as well.
  return static_cast<int>(std::min<double>(count / model_.get_steadiness(), kMaxTimeoutCount));
}

// A timeout does not say whether the frame or its ack was lost, and a needless resend takes airtime all the way to the
// gateway. An unanswered probe does show a fade toward the neighbor, since its answer returns on two paths.
bool LinkSender::should_resend(MonotonicTime now, const SentFrame& frame, Duration timeout) const {
  const Packet& packet = *frame.packet;
  if (frame.is_sole_link && can_send_blindly(timeout)) {
    if (frames_.size() > kMaxRepeatingFrameCount) return false;
    // Repeated with each probe, the packet crosses as soon as the fade ends.
    if (packet.is_urgent() && has_spare_capacity()) return true;
  }
  const auto timeout_count = static_cast<int>(
      std::min<std::int64_t>((now - frame.get_departure_time()) / timeout, loss_detector_.get_probe_count() + 1));
  if (timeout_count == 0) return false;
  return timeout_count - (frame.is_timeout_conclusive ? 0 : 1) >= compute_required_timeout_count(frame);
}

void LinkSender::abandon_frame(SentFrame& frame) {
  frame.is_abandoned = true;
  node_.retries.push_back(frame.packet);
  ++abandoned_count_;
  ++node_.speculative_resend_count;
}

}  // namespace ridgeline
