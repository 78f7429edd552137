#include "camera/redundancy_controller.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace ridgeline {
namespace {

using Adaptation = Switches::Adaptation;

struct Schedule {
  Duration block_duration;
  Duration window;
};
// The longer leaves 800 ms of the live deadline for the route, on which relays hold frames during fades.
constexpr std::array<Schedule, 2> kSchedules{{{400ms, 700ms}, {667ms, 1200ms}}};
// The send ratio that one more second of window must save.
constexpr double kSendRatioPerSecond = 0.25;
// A shorter block can overtake its predecessor, so a change of schedule must save this much more.
constexpr double kScheduleChangeCost = 0.03;

// About 0.1% of blocks then fail, a tenth of what promise 4 allows (docs/loss-sweep.md).
constexpr double kDeviationCount = 3.5;
constexpr double kKeyframeDeviationCount = 3.65;
constexpr double kMaxSendRatio = 8;
// Protects a block that is far smaller than planned.
constexpr int kExtraSymbolCount = 1;
constexpr std::size_t kMinSymbolBytes = 528;
constexpr std::size_t kMaxTrackedBlocks = 256;

}  // namespace

RedundancyController::RedundancyController(const ProtocolOptions& options)
    : switches_(parse_switches(options)),
      has_link_retries_(options.link_retry_limit != 0),
      estimator_(has_link_retries_ ? LossModel{} : kPromiseLimit) {}

void RedundancyController::record_sent(BlockId block, int symbol_count, const CodingPlan& plan) {
  sent_blocks_.push_back({static_cast<std::uint16_t>(block.sequence), {.sent_count = symbol_count, .plan = plan}});
  last_block_duration_ = plan.block_duration;
  if (sent_blocks_.size() > kMaxTrackedBlocks) sent_blocks_.pop_front();
}

void RedundancyController::handle_report(const ReceptionReport& report) {
  const auto match = std::ranges::find(sent_blocks_, report.sequence, &SentBlock::sequence);
  if (match == sent_blocks_.end()) return;
  LossEstimator::Sample sample = match->sample;
  sent_blocks_.erase(match);
  sample.received_count = report.received_count;
  sample.isolated_loss_count = report.isolated_loss_count;
  is_congested_ = report.is_congested && switches_.redundancy == Switches::Redundancy::kRadioLoss;
  if (is_congested_) return add_congested_sample(sample);

  link_retry_planner_.record_sole_link_wait(report.sole_link_wait, sample.plan.block_duration);
  link_retry_planner_.record_block(sample.received_count < sample.sent_count, sample.plan.block_duration);
  if (has_link_retries_ && !link_retry_planner_.is_loss_persistent()) sample.received_count = sample.sent_count;
  estimator_.add_sample(sample);
}

// A congested block's loss is an upper bound on the radio's, so it may lower the prior. Otherwise cameras that start
// together would stay at the prior's send ratio, and keep the route congested with it. Later, taking only the samples
// that lower the estimate would bias it.
void RedundancyController::add_congested_sample(const LossEstimator::Sample& sample) {
  if (has_link_retries_ || !estimator_.is_starting()) return;
  LossEstimator candidate = estimator_;
  candidate.add_sample(sample);
  const LossModel current = estimator_.get_model();
  const LossModel updated = candidate.get_model();
  if (updated.mean_log_loss <= current.mean_log_loss && updated.fade_s <= current.fade_s) estimator_ = candidate;
}

double RedundancyController::get_symbol_loss() const { return -std::expm1(-estimator_.get_model().mean_log_loss); }

CodingPlan RedundancyController::make_plan(double bytes_per_second, double price) const {
  const bool is_loss_repaired = has_link_retries_ && !link_retry_planner_.is_loss_persistent();
  CodingPlan plan =
      is_loss_repaired ? link_retry_planner_.make_plan(switches_, price) : make_coded_plan(bytes_per_second);
  plan.code = static_cast<CodeKind>(switches_.fountain_code);
  return plan;
}

CodingPlan RedundancyController::make_coded_plan(double bytes_per_second) const {
  LossModel model = is_enabled(Adaptation::kRepairCount) ? estimator_.get_model() : kPromiseLimit;
  if (!is_enabled(Adaptation::kBurstiness)) model.fade_s = 0;
  const std::size_t symbol_size = is_enabled(Adaptation::kSymbolSize) ? choose_symbol_size() : kMaxSymbolBytes;
  const auto compute_send_ratio = [&](const Schedule& schedule, double deviation_count) {
    const double symbol_count =
        bytes_per_second * to_seconds(schedule.block_duration) / static_cast<double>(symbol_size);
    const Duration window = is_enabled(Adaptation::kPacing) ? schedule.window : schedule.block_duration;
    return model.compute_send_ratio(window, symbol_count, deviation_count);
  };
  // A shorter schedule has a higher send ratio, so it waits for the end of congestion.
  const double change_cost = is_congested_ ? kMaxSendRatio : kScheduleChangeCost;
  const auto compute_cost = [&](const Schedule& schedule) {
    return compute_send_ratio(schedule, kDeviationCount) + kSendRatioPerSecond * to_seconds(schedule.window) +
           (schedule.block_duration == last_block_duration_ ? 0 : change_cost);
  };
  const Schedule schedule =
      is_enabled(Adaptation::kBlockDuration) ? std::ranges::min(kSchedules, {}, compute_cost) : kSchedules[0];
  return {.block_duration = schedule.block_duration,
          .symbol_size = symbol_size,
          .send_ratio = std::min(kMaxSendRatio, compute_send_ratio(schedule, kDeviationCount)),
          .keyframe_send_ratio = std::min(kMaxSendRatio, compute_send_ratio(schedule, kKeyframeDeviationCount)),
          .extra_symbol_count = kExtraSymbolCount,
          .pacing_window = is_enabled(Adaptation::kPacing) ? schedule.window : 0us};
}

// Maximizes size / (size + overhead) x exp(-loss_per_byte x size), and ignores gains too small to pay for more frames.
std::size_t RedundancyController::choose_symbol_size() const {
  constexpr double kOverheadBytes = 2.0 * (kSymbolHeaderBytes + kDataFrameOverheadBytes + kFrameOverheadBytes);
  const double size = std::sqrt(kOverheadBytes / std::max(1e-9, estimator_.get_loss_per_byte()));
  return static_cast<std::size_t>(std::clamp<double>(size, kMinSymbolBytes, kMaxSymbolBytes)) / kSymbolSizeUnit *
         kSymbolSizeUnit;
}

}  // namespace ridgeline
