#include "core/block.h"

#include <array>

namespace ridgeline {

std::string_view to_string(GapCause cause) {
  constexpr std::array<std::string_view, 12> kNames = {
      "radio_loss",       "congestion",           "camera_silent",  "no_route",    "slow_connection", "source_damaged",
      "gateway_failover", "waiting_for_keyframe", "login_rejected", "source_late", "reserve",         "reserve_waking"};
  return kNames.at(static_cast<std::size_t>(cause));
}

}  // namespace ridgeline
