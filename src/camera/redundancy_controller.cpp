#include "camera/redundancy_controller.h"

#include <algorithm>
#include <cmath>

#include "fountain/code.h"

namespace ridgeline {
namespace {

using Adaptation = Switches::Adaptation;

// Leaves 900 ms of the live deadline for the route, on which relays hold frames during fades. A longer window would let
// a block with little loss overtake one with much.
constexpr Duration kPacingWindow = 1100ms;

// At 30% loss in fades of 100 ms, 0.5% of blocks then fail, half of what promise 4 allows (journal/redundancy.md).
constexpr double kDeviationCount = 3.1;
constexpr double kKeyframeDeviationCount = 3.3;
// Five of six blocks need no more.
constexpr double kNarrowDeviationCount = 1;
// Rare long fades have a heavier tail than the model's. The reserve widens the margin for them, up to the plan for the
// promise's limit. Lost confirmations release it too, so that whole plan would waste airtime on a route with little
// loss.
constexpr double kReserveDeviationFactor = 1.5;
constexpr double kMaxSendRatio = 8;
// Protects a block that is far smaller than planned.
constexpr int kExtraSymbolCount = 1;
constexpr std::size_t kMinSymbolBytes = 528;
// A small block is divided into at least this many symbols, so that its repair symbols are small too.
constexpr std::size_t kMinSourceCount = 4;
// Where the send ratio nears its limit, more and shorter symbols decode more often.
constexpr double kHeavySymbolLoss = 0.5;
constexpr std::size_t kMinHeavyLossSourceCount = 12;
constexpr std::size_t kMinSmallSymbolBytes = 128;
constexpr std::size_t kMaxTrackedBlocks = 256;

}  // namespace

RedundancyController::RedundancyController(const ProtocolOptions& options)
    : switches_(parse_switches(options)),
      link_retry_limit_(options.link_retry_limit),
      estimator_(link_retry_limit_ != 0 ? LossModel{} : kPromiseLimit) {}

void RedundancyController::record_sent(BlockId block, int symbol_count, const CodingPlan& plan) {
  // A block is recorded again after its reserve symbols.
  std::erase_if(sent_blocks_,
                [&](const SentBlock& sent) { return sent.sequence == static_cast<std::uint16_t>(block.sequence); });
  sent_blocks_.push_back(
      {static_cast<std::uint16_t>(block.sequence), {.sent_count = symbol_count, .plan = plan}, expiring_queue_count_});
  if (sent_blocks_.size() > kMaxTrackedBlocks) sent_blocks_.pop_front();
}

void RedundancyController::handle_report(const ReceptionReport& report) {
  const auto match = std::ranges::find(sent_blocks_, report.sequence, &SentBlock::sequence);
  if (match == sent_blocks_.end()) return;
  LossEstimator::Sample sample = match->sample;
  // A relay marks only what it sends soon after a drop, so a block whose last symbols all expire has no mark.
  const bool is_congested = report.is_congested || match->expiring_queue_count != expiring_queue_count_;
  sent_blocks_.erase(match);
  sample.received_count = report.received_count;
  sample.isolated_loss_count = report.isolated_loss_count;
  if (is_congested && switches_.redundancy == Switches::Redundancy::kRadioLoss) return add_congested_sample(sample);
  estimator_.add_sample(sample);
}

// A congested block's loss is an upper bound on the radio's, so it may lower the prior. Otherwise cameras that start
// together would stay at the prior's send ratio, and keep the route congested with it. Later, taking only the samples
// that lower the estimate would bias it.
void RedundancyController::add_congested_sample(const LossEstimator::Sample& sample) {
  if (link_retry_limit_ != 0 || !estimator_.is_starting()) return;
  LossEstimator candidate = estimator_;
  candidate.add_sample(sample);
  const LossModel current = estimator_.get_model();
  const LossModel updated = candidate.get_model();
  if (updated.mean_log_loss <= current.mean_log_loss && updated.fade_s <= current.fade_s) estimator_ = candidate;
}

double RedundancyController::get_symbol_loss() const { return -std::expm1(-estimator_.get_model().mean_log_loss); }

CodingPlan RedundancyController::make_plan(std::size_t estimated_media_size, bool is_keyframe, Margin margin) const {
  if (link_retry_limit_ < 0) return {};
  LossModel model = is_enabled(Adaptation::kRepairCount) ? estimator_.get_model() : kPromiseLimit;
  if (!is_enabled(Adaptation::kBurstiness)) model.fade_s = 0;
  const std::size_t symbol_size = choose_symbol_size(estimated_media_size);
  const bool is_paced = is_enabled(Adaptation::kPacing);
  const auto compute_ratio = [&](const LossModel& loss, double deviation_count) {
    const double source_count = static_cast<double>(estimated_media_size) / static_cast<double>(symbol_size);
    return std::min(kMaxSendRatio,
                    loss.compute_send_ratio(is_paced ? kPacingWindow : kBlockDuration, source_count, deviation_count));
  };
  const double deviation_count = is_keyframe ? kKeyframeDeviationCount : kDeviationCount;
  const double send_ratio = compute_ratio(model, margin == Margin::kNarrow ? kNarrowDeviationCount : deviation_count);
  double total_ratio = compute_ratio(model, deviation_count);
  if (link_retry_limit_ == 0) {
    total_ratio = std::max(total_ratio, std::min(compute_ratio(model, kReserveDeviationFactor * deviation_count),
                                                 compute_ratio(kPromiseLimit, deviation_count)));
  }
  return {.symbol_size = symbol_size,
          .send_ratio = send_ratio,
          .extra_symbol_count = kExtraSymbolCount,
          .pacing_window = is_paced ? kPacingWindow : 0us,
          .reserve_ratio = total_ratio - send_ratio};
}

// Maximizes size / (size + overhead) x exp(-loss_per_byte x size), and ignores gains too small to pay for more frames.
std::size_t RedundancyController::choose_symbol_size(std::size_t media_size) const {
  if (!is_enabled(Adaptation::kSymbolSize)) return kMaxSymbolBytes;
  constexpr double kOverheadBytes = 2.0 * (kMaxFrameBytes - kMaxSymbolBytes + kFrameOverheadBytes);
  const double best_size = std::sqrt(kOverheadBytes / std::max(1e-9, estimator_.get_loss_per_byte()));
  const auto size = static_cast<std::size_t>(std::clamp<double>(best_size, kMinSymbolBytes, kMaxSymbolBytes));
  if (media_size > size * kMaxSourceSymbolCount / 2) return kMaxSymbolBytes;
  const std::size_t min_count = get_symbol_loss() > kHeavySymbolLoss ? kMinHeavyLossSourceCount : kMinSourceCount;
  return std::clamp(media_size / min_count, kMinSmallSymbolBytes, size) / kSymbolSizeUnit * kSymbolSizeUnit;
}

}  // namespace ridgeline
