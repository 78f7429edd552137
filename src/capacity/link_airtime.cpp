#include "capacity/link_airtime.h"

#include <algorithm>
#include <cmath>

#include "capacity/radio_model.h"
#include "core/radio.h"

namespace ridgeline {
namespace {

// Part of the limit's definition, so that a change to the frame format does not move the limit.
constexpr double kVideoBytesPerFrame = 1360;
constexpr double kFullFrameBytes = 1399;
constexpr double kMegabitsPerByte = 8e-6;

}  // namespace

FlowLink make_flow_link(const RadioProperties& radio, const LinkProperties& link) {
  const double mean_loss = std::min({link.mean_loss, kMaxMeanLoss, radio.fade_loss});
  const double good_state_loss = kGoodStateLossFactor * mean_loss;
  const double fade_share = mean_loss > 0 ? (mean_loss - good_state_loss) / (radio.fade_loss - good_state_loss) : 0;
  const double good_state_reception = std::pow(1 - good_state_loss, kFullFrameBytes / kReferenceFrameBytes);
  const double reception = std::lerp(good_state_reception, 1 - radio.fade_loss, fade_share);

  const double frame_s = (kFullFrameBytes + kFrameOverheadBytes) * kMegabitsPerByte / link.rate_mbit_s;
  double aggregate_frame_count = kMaxAggregateFrameCount;
  if (radio.has_mac_scheduler) {
    const double max_airtime_s = std::chrono::duration<double>(kMaxAggregateAirtime).count();
    aggregate_frame_count = std::min(aggregate_frame_count, std::ceil(max_airtime_s / frame_s));
  }
  const double attempt_s_per_mbit =
      (frame_s + to_seconds(radio.access_overhead) / aggregate_frame_count) / (kVideoBytesPerFrame * kMegabitsPerByte);
  const double transmit_s_per_mbit = attempt_s_per_mbit / good_state_reception;

  FlowLink flow_link{.sender = link.sender,
                     .receiver = link.receiver,
                     .max_mbit_s = reception / attempt_s_per_mbit,
                     .uses = {{link.sender_radio, transmit_s_per_mbit}}};
  if (link.receiver_radio) {
    flow_link.uses.push_back(
        {*link.receiver_radio, radio.has_mac_scheduler ? transmit_s_per_mbit : attempt_s_per_mbit});
  }
  return flow_link;
}

}  // namespace ridgeline
