#include "media/repeat_filter.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <string_view>

#include "media/nal_unit.h"

namespace ridgeline {
namespace {

// Over two minutes at 30 frames a second.
constexpr std::size_t kMaxRememberedFrameCount = 4096;
// Two sessions' dates for one moment differ by their jitter.
constexpr Duration kDateTolerance = 200ms;
// One frame's dates in two sessions, if one of them has misjudged its delay.
constexpr Duration kMaxDateError = 1500ms;

// Leaves out what ingest changes: the parameter sets and the NAL unit types.
std::size_t hash_content(const VideoFrame& frame) {
  std::size_t hash = 0;
  for (const ByteView nal_unit : split_annex_b(frame.data.view())) {
    if (is_parameter_set(classify_nal_unit(frame.codec, nal_unit))) continue;
    const std::string_view bytes(reinterpret_cast<const char*>(nal_unit.data()), nal_unit.size());
    boost::hash_combine(hash, std::hash<std::string_view>{}(bytes.substr(1)));
  }
  return hash;
}

}  // namespace

void RepeatFilter::set_start_time(MonotonicTime time) { last_capture_time_ = time + kDateTolerance; }

bool RepeatFilter::filter_frame(const VideoFrame& frame, const Arrival& arrival) {
  const Identity identity{hash_content(frame), arrival.capture_time, arrival.source_ticks};
  if (state_ == State::kRepeating) follow_repeat(identity);
  if (state_ == State::kStarting && frame.is_keyframe) check_keyframe(identity, arrival);
  if (state_ != State::kPassing) return false;
  if (delivered_.size() == kMaxRememberedFrameCount) delivered_.pop_front();
  delivered_.push_back(identity);
  last_capture_time_ = std::max(last_capture_time_, arrival.capture_time);
  return true;
}

// The new session may lack frames that the old one had, such as leading pictures.
void RepeatFilter::follow_repeat(const Identity& identity) {
  const auto match = std::ranges::find(delivered_.begin() + static_cast<std::ptrdiff_t>(next_index_), delivered_.end(),
                                       identity.content_hash, &Identity::content_hash);
  if (match != delivered_.end()) {
    next_index_ = static_cast<std::size_t>(match - delivered_.begin()) + 1;
  } else {
    state_ = has_rejoined() ? State::kPassing : State::kStarting;
  }
}

// A still scene or a looped file repeats its bytes too, but in real time and with new timestamps.
void RepeatFilter::check_keyframe(const Identity& identity, const Arrival& arrival) {
  const auto match = std::find_if(delivered_.rbegin(), delivered_.rend(), [&](const Identity& delivered) {
    return delivered.content_hash == identity.content_hash &&
           (arrival.is_cached || delivered.source_ticks == identity.source_ticks ||
            identity.capture_time < delivered.capture_time + kMaxDateError);
  });
  if (match != delivered_.rend()) {
    state_ = State::kRepeating;
    next_index_ = static_cast<std::size_t>(match.base() - delivered_.begin());
  } else if (arrival.capture_time + kDateTolerance >= last_capture_time_) {
    state_ = State::kPassing;
  }
}

}  // namespace ridgeline
