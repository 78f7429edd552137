#include "gateway/radio/majority_clock.h"

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

namespace ridgeline {
namespace {

constexpr Duration kVoteLifetime = 2s;
// A vote that has waited longer in a queue could confirm a time that misdates footage.
constexpr Duration kMaxUncertainty = 1s;
// At 200 ppm.
constexpr Duration kMaxHoldover = 5000 * MajorityClock::kTolerance;

// Requires sorted `offsets`.
std::span<const Duration> find_agreeing(std::span<const Duration> offsets, Duration offset) {
  return {std::ranges::upper_bound(offsets, offset - MajorityClock::kTolerance),
          std::ranges::lower_bound(offsets, offset + MajorityClock::kTolerance)};
}

}  // namespace

void MajorityClock::add_vote(NodeId node, MonotonicTime time, UtcTime utc, Duration uncertainty) {
  const Duration offset = utc.time_since_epoch() - time.time_since_epoch();
  if (uncertainty >= 0us && uncertainty < kMaxUncertainty) votes_[node] = {time, offset, offset + uncertainty};
}

void MajorityClock::count_votes(MonotonicTime now, bool can_save) {
  std::erase_if(votes_, [&](const auto& entry) { return now - entry.second.time > kVoteLifetime; });
  const Duration own_offset = own_clock_.get_utc(now).time_since_epoch() - now.time_since_epoch();
  std::vector<Duration> offsets{own_offset};
  // A delay on the way is no evidence against the present time.
  const Duration present_offset = is_confirmed_ ? offset_.value_or(own_offset) : own_offset;
  for (const auto& [node, vote] : votes_)
    offsets.push_back(std::clamp(present_offset, vote.min_offset, vote.max_offset));
  std::ranges::sort(offsets);

  // The own clock wins a tie.
  std::span<const Duration> winners = find_agreeing(offsets, own_offset);
  for (const Duration offset : offsets) {
    const std::span<const Duration> group = find_agreeing(offsets, offset);
    if (group.size() > winners.size()) winners = group;
  }
  const bool has_majority = 2 * winners.size() > node_count_;
  const Duration winning_offset = winners[winners.size() / 2];
  if (offset_ && is_confirmed_) {
    const bool is_decisive =
        has_majority || (can_save && !is_current_ && winners.size() > 1 && 2 * winners.size() > offsets.size());
    const bool is_outvoted = is_decisive && std::chrono::abs(winning_offset - *offset_) >= kTolerance;
    outvoted_time_ = is_outvoted ? std::min(outvoted_time_, now) : kNever;
    // Following the clocks that agree corrects the drift of the monotonic clock.
    if (!is_outvoted || now - outvoted_time_ < kStepDelay) winners = find_agreeing(offsets, *offset_);
  }
  is_confirmed_ |= has_majority;
  const bool is_tied = can_save && !is_confirmed_ && 2 * winners.size() <= offsets.size();
  if (is_tied) tie_deadline_ = std::min(tie_deadline_, now + kTieTimeout);
  is_awaiting_vote_ = is_tied && offsets.size() < node_count_ && now < tie_deadline_;
  const Duration offset = winners.empty() ? offset_.value_or(own_offset) : winners[winners.size() / 2];
  offset_ = offset;
  if (has_majority && std::chrono::abs(winning_offset - offset) < kTolerance) {
    agreement_time_ = now;
    is_current_ = true;
  } else if (may_be_outvoted() || now - agreement_time_ > kMaxHoldover) {
    is_current_ = false;
  }
  own_error_ = own_offset - offset;
  disagreeing_count_ = offsets.size() - find_agreeing(offsets, offset).size();
}

bool MajorityClock::may_be_outvoted() const {
  const auto peer_count =
      std::ranges::count(votes_, Role::kGateway, [](const auto& entry) { return entry.first.role; });
  return 2 * (votes_.size() + 1) < node_count_ && std::cmp_less(peer_count + 1, gateway_count_);
}

UtcTime MajorityClock::get_utc(MonotonicTime now) const {
  return offset_ ? UtcTime{now.time_since_epoch() + *offset_} : own_clock_.get_utc(now);
}

void MajorityClock::visit_metrics(const MetricVisitor& visitor) const {
  visitor("clock_error_seconds", to_seconds(own_error_));
  visitor("clock_disagreeing_nodes", static_cast<double>(disagreeing_count_));
}

}  // namespace ridgeline
