// The maximum concurrent flow: the largest multiple of every source's demand that reaches the sinks over any paths.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <vector>

namespace ridgeline {

// A resource is one second of airtime per second, such as that of a radio or of a shared channel.
struct ResourceUse {
  std::uint32_t resource = 0;
  double seconds_per_mbit = 0;
};

// NOLINTNEXTLINE(bugprone-exception-escape): moving a small_vector allocates nothing.
struct FlowLink {
  std::uint32_t sender = 0;
  std::uint32_t receiver = 0;
  double max_mbit_s = 0;
  // Names each resource at most once.
  boost::container::small_vector<ResourceUse, 2> uses;
};

struct FlowNode {
  double demand_mbit_s = 0;
  bool is_sink = false;
};

struct FlowProblem {
  std::vector<FlowNode> nodes;
  std::vector<FlowLink> links;
  std::uint32_t resource_count = 0;
};

// Nodes without a path to a sink do not count. If no source has one, every field is 0 or empty.
struct ConcurrentFlow {
  double demand_multiple = 0;
  // The sum of the demands, times that multiple.
  double total_mbit_s = 0;
  // The bottleneck, as ascending node indices: the sources whose flow must cross it, and the nodes that send across it.
  std::vector<std::uint32_t> limited_sources;
  std::vector<std::uint32_t> limiting_senders;
};

// A linear program, whose time grows with about the square of the size; see journal/capacity-limit.md.
// Throws std::runtime_error if the solver fails.
ConcurrentFlow solve_concurrent_flow(const FlowProblem& problem);

}  // namespace ridgeline
