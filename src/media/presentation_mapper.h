#pragma once

#include <cstdint>
#include <map>

namespace ridgeline {

// Keeps the display order of a live source's frames while the dates that their timestamps follow are being corrected.
class PresentationMapper {
 public:
  // Takes the frames in decode order. Returns the output's presentation time, which is at least `decode_ticks`, and is
  // `preferred_ticks` unless an earlier frame is in the way.
  std::int64_t map_ticks(std::int64_t source_ticks, std::int64_t preferred_ticks, std::int64_t decode_ticks);
  // The next frame's source_ticks are unrelated to the earlier ones, and it is displayed after all of them.
  void restart() { output_ticks_.clear(); }

 private:
  // By source ticks, of the frames that are displayed last.
  std::map<std::int64_t, std::int64_t> output_ticks_;
  std::int64_t max_output_ticks_ = -1;
};

}  // namespace ridgeline
