#pragma once

#include "core/units.h"
#include "wire/camera_messages.h"

namespace ridgeline {

// Long enough that a block is hardly ever overtaken. Early frames keep the latency independent of it.
inline constexpr Duration kBlockDuration = 500ms;
// On a route that keeps up, only the newest block is unconfirmed.
inline constexpr Duration kStalePictureAge = kBlockDuration * 3 / 2;
// Beyond this age of the picture, a refresh keyframe may overtake its predecessor, which is then not shown.
inline constexpr Duration kFrozenPictureAge = 1900ms;
// Promise 5's limit, and the longest freeze that leaves time for the block that ends it.
inline constexpr Duration kMaxPictureAge = 5s;
inline constexpr Duration kMaxFreeze = kMaxPictureAge - kBlockDuration;
// A block of this age still reaches the gateway in time to let viewers decode the rest of its GOP.
inline constexpr Duration kMaxCatchUpAge = 3500ms;

// How one block is coded and sent.
struct CodingPlan {
  std::size_t symbol_size = kMaxSymbolBytes;
  // Symbols sent per source symbol.
  double send_ratio = 1;
  int extra_symbol_count = 0;
  // If nonzero, symbols are spread evenly over this long from the block's first frame, so that one fade hits few.
  Duration pacing_window{};
  // Short against the pacing window, and long enough that relays handle several frames per wake-up.
  Duration pacing_interval = 33ms;
  // Further symbols per source symbol, which follow after a pause in which the confirmation usually cancels them.
  double reserve_ratio = 0;

  [[nodiscard]] bool is_paced() const { return pacing_window > 0us; }
};

// How the source symbols of a block that is not paced leave while it fills.
struct BurstPolicy {
  // Each burst covers at least this much video. A relay's CPU time and its acks follow the bursts, not their bytes.
  Duration interval{};
  // A burst ends with a whole frame, at the cost of a short symbol. Otherwise a large frame is spread over the block.
  bool is_flushed = false;
};

}  // namespace ridgeline
