#include "testbed/analysis/contention.h"

#include <algorithm>

#include "testbed/analysis/delivery.h"

namespace ridgeline::analysis {
namespace {

bool has_overlap(Period first, Period second) { return first.intersect(second).get_length() > Duration{}; }

// Those that decoded the camera's video in `window`, and the last one that did before.
std::set<GatewayId> list_gateways(const CameraHistory& camera, Period window) {
  std::set<GatewayId> gateways;
  for (const BlockHistory& block : camera.main.captured) {
    if (block.decoded.empty() || block.capture.time >= window.end) continue;
    if (block.capture.time < window.start) gateways.clear();
    for (const NodeEvent& event : block.decoded) gateways.insert(event.index);
  }
  return gateways;
}

bool has_fault(const History& history, NodeId node, Period window) {
  return std::ranges::any_of(find_fault_periods(history, node, [](std::string_view) { return true; }),
                             [&](Period period) { return has_overlap(period, window); });
}

}  // namespace

std::set<CameraId> find_contending_cameras(const History& history, Period window) {
  std::set<CameraId> shedding_cameras;
  for (const auto& [id, camera] : history.cameras) {
    const auto is_shed = [&](const BlockHistory& block) {
      return block.is_shed && window.contains(block.capture.time);
    };
    if (std::ranges::any_of(camera.main.captured, is_shed)) shedding_cameras.insert(id);
  }
  std::set<CameraId> cameras;
  for (const Congestion& congestion : history.congestions) {
    if (!has_overlap(congestion.period, window)) continue;
    if (std::ranges::any_of(congestion.cameras, [&](CameraId id) { return shedding_cameras.contains(id); })) {
      cameras.insert(congestion.cameras.begin(), congestion.cameras.end());
    }
  }
  std::set<GatewayId> gateways;
  for (const CameraId id : shedding_cameras) {
    for (const GatewayId gateway : list_gateways(history.cameras.at(id), window)) {
      if (!cameras.contains(id) || has_fault(history, {Role::kGateway, gateway}, window)) gateways.insert(gateway);
    }
  }
  for (const auto& [id, camera] : history.cameras) {
    if (shedding_cameras.contains(id) ||
        std::ranges::any_of(list_gateways(camera, window), [&](GatewayId each) { return gateways.contains(each); })) {
      cameras.insert(id);
    }
  }
  return cameras;
}

}  // namespace ridgeline::analysis
