#pragma once

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>

#include "wire/radio_frame.h"

namespace ridgeline {

// Accepts each of a neighbor's frames once, and those of one type in order. LinkReceiver does so for data frames.
class ReplayFilter {
 public:
  // Records `frame`, and returns false if it is a repetition, or older than another of its type.
  bool accept_frame(const RadioFrame& frame) {
    if (std::holds_alternative<DataFrame>(frame.body)) return true;
    // Copies of acks take a longer path than direct ones, so they are ordered apart, at the index of data frames.
    const auto* const ack = std::get_if<AckFrame>(&frame.body);
    Newest& newest = newest_frames_[ack && ack->is_indirect ? 0 : frame.body.index()];
    const LinkTicks elapsed = newest.tags.empty() ? LinkTicks{1} : subtract_link_times(frame.time, newest.time);
    if (elapsed > 0us) newest = {frame.time};
    if (elapsed < 0us || newest.tags.size() == kMaxTagCount || std::ranges::count(newest.tags, frame.tag) > 0)
      return false;
    newest.tags.push_back(frame.tag);
    return true;
  }

 private:
  // A batch has at most one forwarded frame for each of the sender's neighbors.
  static constexpr std::size_t kMaxTagCount = 1024;

  // The frames of one batch have the same time.
  struct Newest {
    LinkTime time = 0;
    boost::container::small_vector<std::uint64_t, 1> tags;
  };
  std::array<Newest, std::variant_size_v<FrameBody>> newest_frames_;
};

}  // namespace ridgeline
