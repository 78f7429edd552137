#include "media/rtsp/frame_matcher.h"

#include <algorithm>

#include "media/nal_unit.h"
#include "media/source_clock_limits.h"

namespace ridgeline {
namespace {

// Exceeds a slice of 4K video that skips every block.
constexpr std::size_t kMinSliceBytes = 256;
// kMaxStatedDelay at 60 frames a second.
constexpr std::size_t kMaxRecentFrameCount = 3600;

}  // namespace

// Sessions may differ in their parameter sets and SEI.
std::optional<FrameFingerprint> compute_fingerprint(const AccessUnit& unit) {
  if (unit.is_damaged) return std::nullopt;
  for (const ByteView nal_unit : split_annex_b(unit.data)) {
    if (nal_unit.size() < kMinSliceBytes || !is_slice(classify_nal_unit(unit.codec, nal_unit))) continue;
    const std::string_view text(reinterpret_cast<const char*>(nal_unit.data()), nal_unit.size());
    return FrameFingerprint{std::hash<std::string_view>{}(text), unit.presentation_ticks, unit.arrival_time};
  }
  return std::nullopt;
}

std::vector<FrameFingerprint> FrameMatcher::add_frame(const AccessUnit& unit) {
  if (unit.is_damaged || unit.follows_loss) record_loss();
  if (has_loss_) return {};
  if (const std::optional<FrameFingerprint> frame = compute_fingerprint(unit)) {
    if (recent_frames_.size() == kMaxRecentFrameCount) recent_frames_.pop_front();
    recent_frames_.push_back(*frame);
  }
  std::vector<FrameFingerprint> late_frames;
  auto matched_end = parallel_frames_.begin();
  for (auto frame = parallel_frames_.begin(); frame != parallel_frames_.end(); ++frame) {
    // The earliest, so that video that repeats shows no delay.
    const auto match = std::ranges::find(recent_frames_, frame->hash, &FrameFingerprint::hash);
    if (match == recent_frames_.end()) continue;
    matched_end = frame + 1;
    if (match->arrival_time >= frame->arrival_time + source_clock::kMinParallelLead) {
      late_frames.push_back({frame->hash, match->presentation_ticks, frame->arrival_time});
    }
  }
  parallel_frames_.erase(parallel_frames_.begin(), matched_end);
  if (is_pending() && unit.arrival_time > parallel_frames_.back().arrival_time + source_clock::kMaxStatedDelay) {
    parallel_frames_.clear();
  }
  return late_frames;
}

}  // namespace ridgeline
