#pragma once

#include "core/units.h"
#include "fountain/code.h"
#include "wire/camera_messages.h"

namespace ridgeline {

// How one block is coded and sent.
struct CodingPlan {
  CodeKind code = CodeKind::kDense;
  Duration block_duration{};
  std::size_t symbol_size = kMaxSymbolBytes;
  // Symbols sent per source symbol.
  double send_ratio = 1;
  double keyframe_send_ratio = 1;
  int extra_symbol_count = 0;
  // If nonzero, symbols are spread evenly over this long from the block's first frame, so that one fade hits few.
  Duration pacing_window{};
};

}  // namespace ridgeline
