#include "camera/redundancy_controller.h"

#include <algorithm>
#include <boost/math/special_functions/beta.hpp>
#include <cmath>

namespace ridgeline {
namespace {

// Before any feedback, a route without link retries is assumed to be at the limit of promise 4, with 60 ms fades.
constexpr double kInitialLoss = 0.3;
constexpr double kInitialBurstiness = 0.016;
constexpr double kNegligibleLoss = 0.002;
// Far below the promised 1%, because long fades have a heavier tail than the beta model (journal/mesh.md).
constexpr double kTargetFailureRate = 0.0001;
constexpr double kKeyframeTargetFailureRate = 0.00005;
constexpr double kMaxSendRatio = 8;
// Leaves 300 ms of the live deadline for the route.
constexpr Duration kMaxPacingWindow = 1700ms;
// The send ratio that one more second of latency must save.
constexpr double kSendRatioPerSecond = 0.25;
constexpr std::size_t kMaxTrackedBlocks = 64;
constexpr std::size_t kMinSymbolBytes = 528;

}  // namespace

void RedundancyController::Average::add(double value, double duration_s) {
  const double decay = std::exp(-duration_s / time_constant_s_);
  sum_ = sum_ * decay + value;
  weight_ = weight_ * decay + 1;
  prior_weight_ *= 0.8;
}

RedundancyController::RedundancyController(const ProtocolOptions& options)
    : switches_(parse_switches(options)),
      has_link_retries_(options.link_retry_limit != 0),
      loss_(has_link_retries_ ? 0 : kInitialLoss, 20),
      burstiness_(has_link_retries_ ? 0 : kInitialBurstiness, 60),
      loss_per_byte_(0, 30) {}

void RedundancyController::record_sent(BlockId block, int symbol_count, const CodingPlan& plan) {
  sent_blocks_.push_back({static_cast<std::uint16_t>(block.sequence), symbol_count, plan});
  if (sent_blocks_.size() > kMaxTrackedBlocks) sent_blocks_.pop_front();
}

void RedundancyController::handle_report(const ReceptionReport& report) {
  const auto match = std::ranges::find(sent_blocks_, report.sequence, &SentBlock::sequence);
  if (match == sent_blocks_.end()) return;
  const SentBlock block = *match;
  sent_blocks_.erase(match);
  if (report.is_congested && switches_.redundancy == Switches::Redundancy::kRadioLoss) return;

  double loss = std::max(0.0, 1 - static_cast<double>(report.received_count) / block.symbol_count);
  link_retry_planner_.record_loss(loss);
  if (has_link_retries_ && !link_retry_planner_.is_loss_persistent()) loss = 0;

  const double duration_s = to_seconds(block.plan.block_duration);
  const double window_s = to_seconds(std::max(block.plan.pacing_window, block.plan.block_duration));
  loss_.add(loss, duration_s);
  const double mean = loss_.get();
  burstiness_.add((std::pow(loss - mean, 2) - mean * (1 - mean) / block.symbol_count) * window_s, duration_s);
  loss_per_byte_.add(report.isolated_loss_count / std::max(1.0, 1.0 * report.received_count) /
                         static_cast<double>(block.plan.symbol_size),
                     duration_s);
}

// Maximizes size / (size + overhead) x exp(-loss_per_byte x size), and ignores gains too small to pay for more frames.
std::size_t RedundancyController::choose_symbol_size() const {
  constexpr double kOverheadBytes = 2.0 * (kSymbolHeaderBytes + kDataFrameOverheadBytes + kFrameOverheadBytes);
  const double size = std::sqrt(kOverheadBytes / std::max(1e-9, loss_per_byte_.get()));
  return static_cast<std::size_t>(std::clamp<double>(size, kMinSymbolBytes, kMaxSymbolBytes)) / kSymbolSizeUnit *
         kSymbolSizeUnit;
}

// Models the share of a block's symbols that arrives as beta-distributed, with the measured mean and variance.
double RedundancyController::compute_send_ratio(Duration window, double source_symbol_count,
                                                double failure_rate) const {
  const double delivery = std::clamp(1 - loss_.get(), 0.05, 1 - kNegligibleLoss);
  const double max_variance = delivery * (1 - delivery);
  const double estimation_margin = 1 + 4 / (4 + burstiness_.get_sample_count());
  const double variance = estimation_margin * (std::max(0.0, burstiness_.get()) / to_seconds(window) +
                                               max_variance * delivery / std::max(1.0, source_symbol_count));
  const double concentration = std::max(1.0, max_variance / variance - 1);
  using Policy =
      boost::math::policies::policy<boost::math::policies::digits10<4>, boost::math::policies::promote_double<false>>;
  const double quantile =
      boost::math::ibeta_inv(delivery * concentration, (1 - delivery) * concentration, failure_rate, Policy());
  return 1 / std::max(quantile, 1 / kMaxSendRatio);
}

CodingPlan RedundancyController::make_plan(double bytes_per_second, double price) const {
  CodingPlan plan = LinkRetryPlanner::make_plan(price);
  plan.code = static_cast<CodeKind>(switches_.fountain_code);
  if (loss_.get() < kNegligibleLoss) return plan;

  plan.symbol_size = choose_symbol_size();
  const auto count_symbols = [&](Duration duration) {
    return bytes_per_second * to_seconds(duration) / static_cast<double>(plan.symbol_size);
  };
  double least_cost = std::numeric_limits<double>::max();
  for (const Duration duration : std::initializer_list<Duration>{200ms, 400ms, 667ms, 1s}) {
    const Duration window = std::min(2 * duration, kMaxPacingWindow);
    const double send_ratio = compute_send_ratio(window, count_symbols(duration), kTargetFailureRate);
    // Among plans at the ratio's cap, the longest loses least.
    const double cost = send_ratio + (send_ratio < kMaxSendRatio ? kSendRatioPerSecond * to_seconds(window) : 1);
    if (cost > least_cost) continue;
    least_cost = cost;
    plan.block_duration = duration;
    plan.pacing_window = window;
    plan.send_ratio = send_ratio;
  }
  plan.keyframe_send_ratio =
      compute_send_ratio(plan.pacing_window, count_symbols(plan.block_duration), kKeyframeTargetFailureRate);
  return plan;
}

}  // namespace ridgeline
