#include "management/wave_planner.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <queue>

#include "core/random.h"

namespace ridgeline {
namespace {

constexpr double kCanaryShare = 0.01;
constexpr std::size_t kMaxCanaryCount = 20;
// Of the relays at each distance from the gateways, whose capacity the others must replace.
constexpr double kRelayShare = 0.4;
constexpr double kCameraShare = 0.5;
// Each takes a search of the whole graph.
constexpr std::size_t kMaxSingleTestCount = 32;
constexpr std::uint32_t kNoParent = ~0U;

using Indexes = std::vector<std::uint32_t>;

class WavePlanner {
 public:
  WavePlanner(const FleetBundle& bundle, const std::vector<WaveMember>& members, std::uint64_t seed)
      : nodes_(bundle.nodes), members_(members), random_(seed) {}

  Indexes choose_cameras() {
    Indexes cameras = limit_canaries(Role::kCamera, shuffle_ready_nodes(Role::kCamera));
    cameras.resize(std::min(cameras.size(), take_share(count_live_nodes(Role::kCamera), kCameraShare)));
    return cameras;
  }

  Indexes choose_relays() {
    Indexes ready = shuffle_ready_nodes(Role::kRelay);
    if (ready.empty()) return {};
    const std::vector<Path> paths = find_paths({});
    const auto limit_wave = [&](const Indexes& wave) { return limit_canaries(Role::kRelay, wave); };
    if (Indexes wave = drop_needed_relays(take_layer_shares(ready, paths)); !wave.empty()) return limit_wave(wave);
    if (Indexes wave = drop_needed_relays(ready); !wave.empty()) return limit_wave(take_layer_shares(wave, paths));
    // Two cameras may each have chosen one of two relays that replace each other.
    for (const std::uint32_t index : std::span(ready).first(std::min(ready.size(), kMaxSingleTestCount))) {
      if (!drop_needed_relays({index}).empty()) return {index};
    }
    // One outage is shorter than several. The farthest relay has the fewest cameras behind it.
    std::ranges::stable_sort(ready, std::greater{}, [&](std::uint32_t index) { return paths[index].cost; });
    return limit_wave(ready);
  }

 private:
  struct Path {
    // The number of avoided relays, and then of hops.
    std::pair<std::uint32_t, std::uint32_t> cost{~0U, ~0U};
    std::uint32_t parent = kNoParent;
  };

  static std::size_t take_share(std::size_t count, double share) {
    return static_cast<std::size_t>(std::ceil(static_cast<double>(count) * share));
  }

  [[nodiscard]] std::size_t count_live_nodes(Role role) const {
    std::size_t count = 0;
    for (std::size_t index = 0; index < nodes_.size(); ++index)
      count += nodes_[index].id.role == role && members_[index].is_live ? 1 : 0;
    return count;
  }

  // Keeps the proven nodes of `candidates`, and the first few others of each machine.
  [[nodiscard]] Indexes limit_canaries(Role role, const Indexes& candidates) const {
    std::map<std::uint16_t, std::size_t> quotas;
    for (std::size_t index = 0; index < nodes_.size(); ++index)
      quotas[members_[index].machine] += nodes_[index].id.role == role && members_[index].is_live ? 1 : 0;
    for (auto& [machine, quota] : quotas) quota = std::min(take_share(quota, kCanaryShare), kMaxCanaryCount);
    Indexes wave;
    for (const std::uint32_t index : candidates) {
      std::size_t& quota = quotas[members_[index].machine];
      if (!members_[index].is_proven) {
        if (quota == 0) continue;
        --quota;
      }
      wave.push_back(index);
    }
    return wave;
  }

  Indexes shuffle_ready_nodes(Role role) {
    Indexes indexes;
    for (std::uint32_t index = 0; index < nodes_.size(); ++index) {
      if (nodes_[index].id.role != role || !members_[index].is_ready || !members_[index].is_live) continue;
      indexes.push_back(index);
      std::swap(indexes.back(), indexes[random_.draw_index(indexes.size())]);
    }
    return indexes;
  }

  // From the gateways over live relays, and over as few of `avoided` as possible.
  [[nodiscard]] std::vector<Path> find_paths(const Indexes& avoided) const {
    std::vector<std::uint32_t> is_avoided(nodes_.size());
    for (const std::uint32_t index : avoided) is_avoided[index] = 1;
    std::vector<Path> paths(nodes_.size());
    using Entry = std::pair<decltype(Path::cost), std::uint32_t>;
    std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
    for (std::uint32_t index = 0; index < nodes_.size(); ++index) {
      if (nodes_[index].id.role == Role::kGateway && members_[index].is_live)
        queue.emplace(paths[index].cost = {0, 0}, index);
    }
    while (!queue.empty()) {
      const auto [cost, index] = queue.top();
      queue.pop();
      if (cost != paths[index].cost) continue;
      for (const std::uint32_t next : nodes_[index].neighbors) {
        const std::pair next_cost(cost.first + is_avoided[next], cost.second + 1);
        const Role role = nodes_[next].id.role;
        if (next_cost >= paths[next].cost || !members_[next].is_live) continue;
        paths[next] = {next_cost, index};
        if (role == Role::kRelay) queue.emplace(next_cost, next);
      }
    }
    return paths;
  }

  [[nodiscard]] Indexes take_layer_shares(const Indexes& relays, const std::vector<Path>& paths) const {
    std::map<std::uint32_t, std::size_t> quotas;
    for (std::size_t index = 0; index < nodes_.size(); ++index)
      quotas[paths[index].cost.second] += nodes_[index].id.role == Role::kRelay && members_[index].is_live ? 1 : 0;
    for (auto& [hop_count, quota] : quotas) quota = take_share(quota, kRelayShare);
    Indexes wave;
    for (const std::uint32_t index : relays) {
      std::size_t& quota = quotas[paths[index].cost.second];
      if (quota == 0) continue;
      --quota;
      wave.push_back(index);
    }
    return wave;
  }

  [[nodiscard]] Indexes drop_needed_relays(Indexes wave) const {
    const std::vector<Path> paths = find_paths(wave);
    std::vector<bool> is_needed(nodes_.size());
    for (std::uint32_t camera = 0; camera < nodes_.size(); ++camera) {
      if (nodes_[camera].id.role != Role::kCamera) continue;
      for (std::uint32_t index = camera; index != kNoParent && !is_needed[index]; index = paths[index].parent)
        is_needed[index] = true;
    }
    std::erase_if(wave, [&](std::uint32_t index) { return is_needed[index]; });
    return wave;
  }

  const std::vector<BundleNode>& nodes_;
  const std::vector<WaveMember>& members_;
  Random random_;
};

}  // namespace

std::vector<std::uint32_t> plan_wave(const FleetBundle& bundle, const std::vector<WaveMember>& members,
                                     std::uint64_t seed) {
  WavePlanner planner(bundle, members, seed);
  Indexes wave = planner.choose_relays();
  std::ranges::copy(planner.choose_cameras(), std::back_inserter(wave));
  return wave;
}

}  // namespace ridgeline
