#pragma once

#include <optional>

#include "core/bytes.h"
#include "testbed/analysis/node_usage.h"

namespace ridgeline {

// What a radio frame is for. The test bed uses it only to account for airtime.
struct FrameClass {
  AirtimeUse use = AirtimeUse::kOtherFrames;
  // Of the main stream, the substream or backfill.
  std::optional<CameraId> camera;
  // Of the main stream: the links that it has crossed, and how long it has waited in nodes.
  std::uint8_t hop_count = 0;
  std::chrono::duration<std::int32_t, std::micro> age{};

  [[nodiscard]] bool is_packet() const { return use <= AirtimeUse::kControlPackets; }
};

FrameClass classify_frame(ByteView frame);

}  // namespace ridgeline
