#include "planning/capacity.h"

#include <boost/graph/boykov_kolmogorov_max_flow.hpp>
#include <boost/graph/compressed_sparse_row_graph.hpp>
#include <boost/range/iterator_range_core.hpp>
#include <numeric>

namespace ridgeline {
namespace {

// Capacities are integers, in bit/s, so that a saturated arc has a residual of exactly 0.
constexpr double kBitsPerMegabit = 1e6;

struct Arc {
  std::uint32_t from = 0;
  std::uint32_t to = 0;
  std::int64_t capacity = 0;
};

// Site i is an input vertex and an output vertex, joined by an arc that stands for its transmitter.
constexpr std::uint32_t kSource = 0;
constexpr std::uint32_t kSink = 1;
constexpr std::uint32_t get_input_vertex(std::uint32_t site) { return 2 * site + 2; }
constexpr std::uint32_t get_output_vertex(std::uint32_t site) { return 2 * site + 3; }
constexpr std::uint32_t get_site_index(std::uint32_t vertex) { return vertex / 2 - 1; }

std::int64_t compute_link_capacity(const PlanSettings& settings, const PlannedSite& sender, const Site& receiver) {
  const double length = std::min(compute_distance_m(sender.position, receiver.position) / settings.range_m, 1.0);
  const double loss = std::lerp(settings.min_loss, settings.max_loss, length * length);
  return std::llround(sender.rate_mbit_s.value_or(kAssumedRateMbitS) * kBitsPerMegabit * (1 - loss));
}

std::vector<Arc> make_radio_arcs(const Plan& plan, const Routes& routes) {
  std::vector<Arc> arcs;
  for (const std::uint32_t index : routes.order) {
    const PlannedSite& site = plan.sites[index];
    if (site.id.role == Role::kGateway) continue;
    std::int64_t best_capacity = 0;
    // One transmitter cannot fill its links to two gateways at once.
    std::int64_t gateway_capacity = 0;
    for (const std::uint32_t next_hop : site.neighbors) {
      const PlannedSite& receiver = plan.sites[next_hop];
      if (!routes.hop_counts[next_hop] || receiver.id.role == Role::kCamera) continue;
      const std::int64_t capacity = compute_link_capacity(plan.settings, site, receiver);
      best_capacity = std::max(best_capacity, capacity);
      if (receiver.id.role == Role::kGateway) {
        gateway_capacity = std::max(gateway_capacity, capacity);
      } else {
        arcs.push_back({get_output_vertex(index), get_input_vertex(next_hop), capacity});
      }
    }
    if (gateway_capacity > 0) arcs.push_back({get_output_vertex(index), kSink, gateway_capacity});
    arcs.push_back({get_input_vertex(index), get_output_vertex(index), best_capacity});
  }
  return arcs;
}

class FlowNetwork {
 public:
  FlowNetwork(std::size_t vertex_count, const std::vector<Arc>& arcs) {
    // Edge 2i is arc i and edge 2i + 1 is its reverse. The graph reorders them, and keeps that number as a property.
    std::vector<std::pair<std::uint32_t, std::uint32_t>> ends;
    for (const Arc& arc : arcs) ends.insert(ends.end(), {{arc.from, arc.to}, {arc.to, arc.from}});
    std::vector<std::uint32_t> numbers(ends.size());
    std::iota(numbers.begin(), numbers.end(), 0);
    graph_ = Graph(boost::edges_are_unsorted_multi_pass, ends.begin(), ends.end(), numbers.begin(), vertex_count);
    edges_.resize(ends.size());
    for (const Edge edge : boost::make_iterator_range(boost::edges(graph_))) edges_[graph_[edge]] = edge;
    reverse_edges_.resize(ends.size());
    for (std::size_t number = 0; number < ends.size(); ++number)
      reverse_edges_[edges_[number].idx] = edges_[number ^ 1];
  }

  // Returns, per vertex, whether it is on the source's side of a minimum cut. Only the capacities of `arcs` may differ
  // from those at construction.
  [[nodiscard]] std::vector<bool> find_minimum_cut(const std::vector<Arc>& arcs) const {
    std::vector<std::int64_t> capacities(edges_.size());
    for (std::size_t index = 0; index < arcs.size(); ++index) capacities[edges_[2 * index].idx] = arcs[index].capacity;
    std::vector<std::int64_t> residuals(edges_.size());
    std::vector<boost::default_color_type> colors(boost::num_vertices(graph_));
    const auto by_edge = [&](auto& values) {
      return boost::make_iterator_property_map(values.begin(), boost::get(boost::edge_index, graph_));
    };
    boost::boykov_kolmogorov_max_flow(graph_, by_edge(capacities), by_edge(residuals), by_edge(reverse_edges_),
                                      colors.data(), boost::get(boost::vertex_index, graph_), kSource, kSink);
    std::vector<bool> is_source_side(colors.size());
    for (std::size_t vertex = 0; vertex < colors.size(); ++vertex) {
      is_source_side[vertex] = colors[vertex] == boost::black_color;
    }
    return is_source_side;
  }

 private:
  using Graph = boost::compressed_sparse_row_graph<boost::directedS, boost::no_property, std::uint32_t,
                                                   boost::no_property, std::uint32_t, std::uint32_t>;
  using Edge = Graph::edge_descriptor;

  Graph graph_;
  std::vector<Edge> edges_;
  std::vector<Edge> reverse_edges_;
};

Bottleneck measure_cut(const Plan& plan, const std::vector<Arc>& arcs, const std::vector<bool>& is_source_side) {
  Bottleneck cut;
  for (const Arc& arc : arcs) {
    if (arc.from == kSource && is_source_side[arc.to]) {
      cut.cameras.push_back(get_site_index(arc.to));
      cut.video_mbit_s += plan.sites[cut.cameras.back()].bitrate_mbit_s;
    } else if (arc.from != kSource && is_source_side[arc.from] && !is_source_side[arc.to]) {
      cut.capacity_mbit_s += static_cast<double>(arc.capacity) / kBitsPerMegabit;
      if (cut.senders.empty() || cut.senders.back() != get_site_index(arc.from)) {
        cut.senders.push_back(get_site_index(arc.from));
      }
    }
  }
  return cut;
}

}  // namespace

// Dinkelbach's method: scale the video so that the tightest known cut is just full. A minimum cut that still has
// cameras behind it is tighter. The first cut is the links into the gateways.
Bottleneck find_bottleneck(const Plan& plan, const Routes& routes) {
  std::vector<Arc> arcs = make_radio_arcs(plan, routes);
  const std::size_t radio_arc_count = arcs.size();
  for (const std::uint32_t index : routes.order) {
    if (plan.sites[index].id.role == Role::kCamera) arcs.push_back({kSource, get_input_vertex(index)});
  }
  if (arcs.size() == radio_arc_count) return {};
  const std::size_t vertex_count = get_input_vertex(plan.sites.size());
  const FlowNetwork network(vertex_count, arcs);

  std::vector<bool> is_source_side(vertex_count, true);
  is_source_side[kSink] = false;
  Bottleneck tightest = measure_cut(plan, arcs, is_source_side);
  while (true) {
    for (Arc& arc : std::span(arcs).subspan(radio_arc_count)) {
      const double bitrate_mbit_s = plan.sites[get_site_index(arc.to)].bitrate_mbit_s / tightest.get_load();
      arc.capacity = static_cast<std::int64_t>(bitrate_mbit_s * kBitsPerMegabit);
    }
    Bottleneck cut = measure_cut(plan, arcs, network.find_minimum_cut(arcs));
    if (cut.get_load() <= tightest.get_load()) return tightest;
    tightest = std::move(cut);
  }
}

}  // namespace ridgeline
