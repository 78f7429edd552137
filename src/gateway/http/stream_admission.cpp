#include "gateway/http/stream_admission.h"

#include <algorithm>
#include <cmath>

namespace ridgeline {
namespace {

// Admission stops at the first utilization, and streams are closed above the second. Keyframes use the difference.
constexpr double kTargetLoad = 0.8;
constexpr double kMaxLoad = 0.95;
// The same for the threads' delay and for late video. A viewer starts to lose video at a delay of about 600 ms.
constexpr Duration kTargetDelay = 50ms;
constexpr Duration kMaxDelay = 200ms;
constexpr double kTargetLateShare = 0.1;
constexpr double kMaxLateShare = 0.25;
// One sample can show a pause of the host, and closed streams take a moment to lower the load.
constexpr int kOverloadedSampleCount = 3;
constexpr double kLoadGain = 0.3;
// A new stream starts with its cameras' cached GOPs, which cost as much as this many samples of its video.
constexpr double kStartupCost = 8;
// A new stream's load is complete after this many samples, which cover one block.
constexpr std::size_t kSettlingSampleCount = 6;
constexpr double kMaxAdmissionRate = 250;
// One for each dispatcher, twice.
constexpr std::size_t kReservedCount = 128;

// Takes the load to be proportional to the streams. Where a part of it is fixed, the next samples admit the rest.
std::size_t compute_admission_rate(std::size_t stream_count, double load) {
  const double headroom = (kTargetLoad - load) / std::max(load, 0.001);
  const double rate = std::ceil(static_cast<double>(stream_count + 1) * headroom / kStartupCost);
  return static_cast<std::size_t>(std::clamp(rate, 0.0, kMaxAdmissionRate));
}

}  // namespace

void StreamAdmission::record_load(const LoadSample& sample) {
  const std::scoped_lock lock(mutex_);
  const double busy_share = std::max(sample.thread_utilization, sample.thread_busy_share);
  thread_load_ += kLoadGain * (busy_share - thread_load_);
  network_load_ += kLoadGain * (sample.network_utilization - network_load_);

  const std::size_t count = streams_.size();
  const bool is_behind = sample.thread_delay > kTargetDelay || sample.late_share > kTargetLateShare;
  if (is_behind) thread_load_ = std::max(thread_load_, kMaxLoad);
  const double thread_load = std::max(thread_load_, busy_share);
  const std::size_t thread_rate =
      std::max(compute_admission_rate(count, thread_load), guaranteed_count_ - std::min(count, guaranteed_count_));
  admission_rate_ =
      std::min(thread_rate, compute_admission_rate(count, std::max(network_load_, sample.network_utilization)));
  const std::size_t proven_count = std::max({estimate_capacity(thread_load), guaranteed_count_, kReservedCount});
  allowance_ = std::min(admission_rate_, proven_count - std::min(count, proven_count));

  const bool is_network_overloaded = std::min(network_load_, sample.network_utilization) > kMaxLoad;
  const bool are_threads_overloaded = std::min(thread_load_, sample.thread_utilization) > kMaxLoad ||
                                      sample.thread_delay > kMaxDelay || sample.late_share > kMaxLateShare;
  overloaded_sample_count_ = is_network_overloaded || are_threads_overloaded ? overloaded_sample_count_ + 1 : 0;
  if (overloaded_sample_count_ < kOverloadedSampleCount) return;
  overloaded_sample_count_ = 0;
  const auto kept_count = static_cast<std::size_t>(static_cast<double>(count) * kTargetLoad / kMaxLoad);
  close_newest_streams(std::max(
      {kept_count, is_network_overloaded ? 1 : guaranteed_count_, std::min(preferred_count_, kReservedCount)}));
}

StreamAdmission::Ticket StreamAdmission::try_admit(bool is_preferred, std::function<void()> close) {
  const std::scoped_lock lock(mutex_);
  if (allowance_ == 0 && !has_reserve(is_preferred)) return {nullptr, Release{}};
  allowance_ -= allowance_ > 0 ? 1 : 0;
  preferred_count_ += is_preferred ? 1 : 0;
  const Rank rank{!is_preferred, next_sequence_++};
  streams_.emplace(rank, std::move(close));
  return {this, Release{rank}};
}

bool StreamAdmission::has_room(bool is_preferred, std::size_t waiting_count, Duration timeout) const {
  const std::scoped_lock lock(mutex_);
  return has_reserve(is_preferred) ||
         waiting_count < admission_rate_ * static_cast<std::size_t>(timeout / kSampleInterval);
}

std::size_t StreamAdmission::count_streams() const {
  const std::scoped_lock lock(mutex_);
  return streams_.size();
}

std::uint64_t StreamAdmission::get_closed_count() const {
  const std::scoped_lock lock(mutex_);
  return closed_count_;
}

// Charges the whole load to the streams that have settled. While newer ones add to it, the recent best estimate holds.
std::size_t StreamAdmission::estimate_capacity(double load) {
  const double settled_count = history_.size() < kSettlingSampleCount ? 0 : history_[1].stream_count;
  history_.push_back({static_cast<double>(streams_.size()), settled_count * kTargetLoad / std::max(load, 0.001)});
  if (history_.size() > kSettlingSampleCount) history_.pop_front();
  return static_cast<std::size_t>(std::ranges::max(history_, {}, &Estimate::capacity).capacity);
}

// A preferred stream beyond the limit displaces one that is not, or else the preferred streams share what there is.
bool StreamAdmission::has_reserve(bool is_preferred) const { return is_preferred && preferred_count_ < kReservedCount; }

void StreamAdmission::close_newest_streams(std::size_t kept_count) {
  while (streams_.size() > kept_count) {
    const auto stream = streams_.extract(std::prev(streams_.end()));
    preferred_count_ -= stream.key().first ? 0 : 1;
    ++closed_count_;
    stream.mapped()();
  }
}

void StreamAdmission::Release::operator()(StreamAdmission* admission) const {
  const std::scoped_lock lock(admission->mutex_);
  if (admission->streams_.erase(rank) > 0 && !rank.first) --admission->preferred_count_;
}

}  // namespace ridgeline
