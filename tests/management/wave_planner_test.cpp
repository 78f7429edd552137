#include "management/wave_planner.h"

#include <gmock/gmock.h>

#include <cmath>

#include "core/random.h"

namespace ridgeline {
namespace {

// Node 0 is the gateway, and every fifth other node a camera.
FleetBundle draw_mesh(Random& random, std::uint32_t node_count, double range) {
  FleetBundle bundle;
  std::vector<std::pair<double, double>> positions;
  for (std::uint32_t index = 0; index < node_count; ++index) {
    bundle.nodes.push_back({{index == 0 ? Role::kGateway : index % 5 == 0 ? Role::kCamera : Role::kRelay, index}});
    const auto [x, y] = positions.emplace_back(random.draw_unit(), random.draw_unit());
    for (std::uint32_t other = 0; other < index; ++other) {
      if (std::hypot(x - positions[other].first, y - positions[other].second) > range) continue;
      bundle.nodes[index].neighbors.push_back(other);
      bundle.nodes[other].neighbors.push_back(index);
    }
  }
  return bundle;
}

std::size_t count_routed_cameras(const FleetBundle& bundle, std::vector<WaveMember> members,
                                 const std::vector<std::uint32_t>& wave) {
  for (const std::uint32_t index : wave) members[index].is_live &= bundle.nodes[index].id.role == Role::kCamera;
  std::size_t count = 0;
  for (std::vector<std::uint32_t> stack{0}; !stack.empty();) {
    const BundleNode& node = bundle.nodes[stack.back()];
    stack.pop_back();
    if (node.id.role == Role::kCamera) {
      ++count;
      continue;
    }
    for (const std::uint32_t next : node.neighbors) {
      if (std::exchange(members[next].is_live, false)) stack.push_back(next);
    }
  }
  return count;
}

TEST(WavePlannerTest, CutsOffACameraOnlyOnceNoOtherRelayIsLeft) {
  int outage_count = 0;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    Random random(seed);
    const FleetBundle bundle = draw_mesh(random, 150, random.draw_uniform(0.11, 0.25));
    std::vector<WaveMember> members{{true, false}};
    while (members.size() < bundle.nodes.size()) members.push_back({random.draw_bernoulli(0.95), true});
    const std::size_t camera_count = count_routed_cameras(bundle, members, {});
    for (bool is_proven = false;; is_proven = true) {
      for (WaveMember& member : members) member.is_proven = is_proven;
      const std::vector<std::uint32_t> wave = plan_wave(bundle, members, random());
      if (wave.empty()) break;
      if (!is_proven) {
        EXPECT_LE(wave.size(), 3) << seed;
      }
      const bool has_outage = count_routed_cameras(bundle, members, wave) < camera_count;
      outage_count += has_outage ? 1 : 0;
      for (std::uint32_t index = 0; has_outage && index < members.size(); ++index) {
        if (!members[index].is_ready || !members[index].is_live || bundle.nodes[index].id.role != Role::kRelay)
          continue;
        EXPECT_LT(count_routed_cameras(bundle, members, {index}), camera_count) << seed;
      }
      for (const std::uint32_t index : wave) members[index].is_ready = false;
    }
    for (const WaveMember& member : members) EXPECT_FALSE(member.is_live && member.is_ready) << seed;
  }
  EXPECT_GT(outage_count, 0);
}

}  // namespace
}  // namespace ridgeline
