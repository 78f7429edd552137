// The least airtime in which a link can deliver video: with full frames and aggregates, free acks, and a sender that
// knows every fade and serves other links meanwhile.
#pragma once

#include <optional>

#include "capacity/concurrent_flow.h"
#include "core/units.h"

namespace ridgeline {

struct RadioProperties {
  // The loss during a fade.
  double fade_loss = 1;
  Duration access_overhead{};
  // Aggregates have a time limit, and a half-duplex receiver is also busy for the frames that it does not get.
  bool has_mac_scheduler = false;
};

struct LinkProperties {
  std::uint32_t sender = 0;
  std::uint32_t receiver = 0;
  // Resources of the FlowProblem. A receiver has one only if reception takes its airtime.
  std::uint32_t sender_radio = 0;
  std::optional<std::uint32_t> receiver_radio;
  double rate_mbit_s = 0;
  double mean_loss = 0;
};

// Its first use is that of the sender's radio.
FlowLink make_flow_link(const RadioProperties& radio, const LinkProperties& link);

}  // namespace ridgeline
