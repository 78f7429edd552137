#include "capacity/concurrent_flow.h"

#include <fmt/format.h>

#include <ClpSimplex.hpp>
#include <algorithm>
#include <optional>
#include <queue>

namespace ridgeline {
namespace {

// Smaller shares of the highest price are the solver's rounding errors.
constexpr double kMinPriceShare = 1e-6;
constexpr double kMinFlowMbitS = 1e-7;

// Per node, the index of its first link on the quickest path to a sink. Empty for sinks, and without a path.
using PathTree = std::vector<std::optional<std::uint32_t>>;

PathTree find_path_tree(const FlowProblem& problem) {
  std::vector<std::vector<std::uint32_t>> incoming_links(problem.nodes.size());
  for (std::uint32_t index = 0; index < problem.links.size(); ++index) {
    if (problem.links[index].max_mbit_s > 0) incoming_links[problem.links[index].receiver].push_back(index);
  }
  using Entry = std::pair<double, std::uint32_t>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  std::vector<double> costs(problem.nodes.size(), std::numeric_limits<double>::infinity());
  for (std::uint32_t node = 0; node < problem.nodes.size(); ++node) {
    if (problem.nodes[node].is_sink) queue.emplace(costs[node] = 0, node);
  }
  PathTree tree(problem.nodes.size());
  while (!queue.empty()) {
    const auto [cost, node] = queue.top();
    queue.pop();
    if (cost > costs[node]) continue;
    for (const std::uint32_t index : incoming_links[node]) {
      const FlowLink& link = problem.links[index];
      const double sender_cost = cost + 1 / link.max_mbit_s;
      if (sender_cost >= costs[link.sender]) continue;
      tree[link.sender] = index;
      queue.emplace(costs[link.sender] = sender_cost, link.sender);
    }
  }
  return tree;
}

// Row i balances the flow of node i, and a row per resource follows. Column i is the flow of link i, and the last
// column is the total of all sources.
void load_program(const FlowProblem& problem, const PathTree& tree, double demand_mbit_s, ClpSimplex& solver) {
  const auto node_count = static_cast<int>(problem.nodes.size());
  std::vector<int> column_starts{0};
  std::vector<int> rows;
  std::vector<double> coefficients;
  std::vector<double> max_flows;
  const auto add_term = [&](std::uint32_t row, double coefficient) {
    rows.push_back(static_cast<int>(row));
    coefficients.push_back(coefficient);
  };
  const auto end_column = [&](double max_flow) {
    column_starts.push_back(static_cast<int>(rows.size()));
    max_flows.push_back(max_flow);
  };
  for (const FlowLink& link : problem.links) {
    add_term(link.sender, 1);
    if (!problem.nodes[link.receiver].is_sink) add_term(link.receiver, -1);
    for (const ResourceUse& use : link.uses) add_term(node_count + use.resource, use.seconds_per_mbit);
    end_column(tree[link.sender] ? link.max_mbit_s : 0);
  }
  for (std::uint32_t node = 0; node < problem.nodes.size(); ++node) {
    const double demand_share = problem.nodes[node].demand_mbit_s / demand_mbit_s;
    if (tree[node] && demand_share > 0) add_term(node, -demand_share);
  }
  end_column(COIN_DBL_MAX);

  std::vector<double> objective(max_flows.size());
  objective.back() = -1;
  std::vector<double> row_minima(node_count, 0);
  std::vector<double> row_maxima(node_count, 0);
  row_minima.resize(node_count + problem.resource_count, -COIN_DBL_MAX);
  row_maxima.resize(node_count + problem.resource_count, 1);
  solver.loadProblem(static_cast<int>(max_flows.size()), static_cast<int>(row_minima.size()), column_starts.data(),
                     rows.data(), coefficients.data(), nullptr, max_flows.data(), objective.data(), row_minima.data(),
                     row_maxima.data());

  // The tree is a feasible first basis, which saves a pivot for each node.
  solver.createStatus();
  for (int node = 0; node < node_count; ++node) {
    if (!tree[node]) continue;
    solver.setRowStatus(node, ClpSimplex::atLowerBound);
    solver.setColumnStatus(static_cast<int>(*tree[node]), ClpSimplex::basic);
  }
}

// The dual of a node's balance is the price of its cheapest path, which is 0 unless that crosses the bottleneck.
void find_bottleneck_nodes(const FlowProblem& problem, const PathTree& tree, const ClpSimplex& solver,
                           ConcurrentFlow& flow) {
  const auto get_price = [&](std::uint32_t node) { return tree[node] ? solver.dualRowSolution()[node] : 0; };
  double max_price = 0;
  for (std::uint32_t node = 0; node < problem.nodes.size(); ++node) {
    if (problem.nodes[node].demand_mbit_s > 0) max_price = std::max(max_price, get_price(node));
  }
  const double min_price = kMinPriceShare * max_price;
  std::vector<bool> is_limiting(problem.nodes.size());
  for (std::size_t index = 0; index < problem.links.size(); ++index) {
    const FlowLink& link = problem.links[index];
    if (solver.getColSolution()[index] > kMinFlowMbitS &&
        get_price(link.sender) - get_price(link.receiver) > min_price) {
      is_limiting[link.sender] = true;
    }
  }
  for (std::uint32_t node = 0; node < problem.nodes.size(); ++node) {
    if (problem.nodes[node].demand_mbit_s > 0 && get_price(node) > min_price) flow.limited_sources.push_back(node);
    if (is_limiting[node]) flow.limiting_senders.push_back(node);
  }
}

}  // namespace

ConcurrentFlow solve_concurrent_flow(const FlowProblem& problem) {
  const PathTree tree = find_path_tree(problem);
  double demand_mbit_s = 0;
  for (std::size_t node = 0; node < tree.size(); ++node) {
    if (tree[node]) demand_mbit_s += problem.nodes[node].demand_mbit_s;
  }
  if (demand_mbit_s == 0) return {};

  ClpSimplex solver;
  solver.setLogLevel(0);
  load_program(problem, tree, demand_mbit_s, solver);
  solver.primal();
  if (!solver.isProvenOptimal()) {
    throw std::runtime_error(fmt::format("the capacity limit's linear program ended with status {}", solver.status()));
  }
  const double total_mbit_s = solver.getColSolution()[problem.links.size()];
  ConcurrentFlow flow{.demand_multiple = total_mbit_s / demand_mbit_s, .total_mbit_s = total_mbit_s};
  find_bottleneck_nodes(problem, tree, solver, flow);
  return flow;
}

}  // namespace ridgeline
