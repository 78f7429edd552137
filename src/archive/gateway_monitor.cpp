#include "archive/gateway_monitor.h"

#include <algorithm>

namespace ridgeline::archive {
namespace {

// A gateway that sends nothing for this long has nothing queued, or has failed.
constexpr Duration kSilenceTimeout = 500ms;
constexpr Duration kBaseDelayStep = 1ms;
constexpr Duration kMaxBaseDelay = 200ms;

}  // namespace

void GatewayMonitor::handle_ping(MonotonicTime now, NodeId gateway, const Ping& ping, bool is_repair_idle) {
  Gateway& state = gateways_[gateway];
  state.input_time = now;
  if (!ping.drained_time) return;
  state.drained_time = std::min(*ping.drained_time, now);
  const Duration delay = now - state.drained_time;
  const Duration previous_base = state.base_delay.value_or(delay) + (is_repair_idle ? kBaseDelayStep : 0ms);
  state.base_delay = std::min({delay, previous_base, kMaxBaseDelay});
  state.lag = delay - *state.base_delay;
}

void GatewayMonitor::handle_block(MonotonicTime now, NodeId gateway) {
  Gateway& state = gateways_[gateway];
  state.input_time = state.block_time = now;
}

MonotonicTime GatewayMonitor::get_drained_time(MonotonicTime now) const {
  const MonotonicTime silence_start = now - kSilenceTimeout;
  MonotonicTime drained_time = now;
  for (const auto& [id, state] : gateways_) {
    const bool is_silent = state.input_time <= silence_start;
    drained_time = std::min(drained_time, is_silent ? silence_start : state.drained_time);
  }
  return drained_time;
}

Duration GatewayMonitor::get_lag(MonotonicTime now) const {
  Duration lag{};
  for (const auto& [id, state] : gateways_) {
    if (now < state.block_time + kSilenceTimeout) lag = std::max(lag, state.lag);
  }
  return lag;
}

}  // namespace ridgeline::archive
