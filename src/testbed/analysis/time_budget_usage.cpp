#include <algorithm>

#include "testbed/analysis/time_budget.h"

namespace ridgeline::analysis {
namespace {

constexpr std::size_t kListedRadioCount = 10;

struct RadioUsage {
  NodeId node;
  std::size_t index = 0;
  RadioAirtime airtime;
};

// Each use's mean share of the time of `radios`.
Json compute_airtime_shares(std::span<const RadioUsage> radios, Duration interval) {
  RadioAirtime sum;
  for (const RadioUsage& radio : radios) sum.add_times(radio.airtime);
  const double total_seconds = static_cast<double>(radios.size()) * to_seconds(interval);
  Json shares;
  for (std::size_t use = 0; use < kAirtimeUseNames.size(); ++use) {
    shares[kAirtimeUseNames[use]] = compute_ratio(static_cast<double>(sum.times_ns[use]) / 1e9, total_seconds);
  }
  shares["idle"] = 1 - compute_ratio(sum.sum_seconds(), total_seconds);
  return shares;
}

Json summarize_radios(std::span<const RadioUsage> radios, Duration interval) {
  std::vector<double> busy_ratios;
  for (const RadioUsage& radio : radios) busy_ratios.push_back(radio.airtime.sum_seconds() / to_seconds(interval));
  return {{"radio_count", radios.size()},
          {"busy_ratio", compute_percentiles(std::move(busy_ratios), {{"min", 0}, {"p50", 0.5}, {"max", 1}})},
          {"shares", compute_airtime_shares(radios, interval)}};
}

Json summarize_airtime(const ReportInputs& inputs, Duration interval) {
  std::vector<RadioUsage> radios;
  for (const NodeUsage& node : inputs.nodes) {
    for (std::size_t index = 0; index < node.radios.size(); ++index) {
      // A sector without a link.
      if (node.radios[index].sum_seconds() > 0) radios.push_back({node.id, index, node.radios[index]});
    }
  }
  std::ranges::stable_sort(radios, std::greater(), [](const RadioUsage& radio) { return radio.airtime.sum_seconds(); });
  const auto summarize_selection = [&](const auto& is_selected) {
    std::vector<RadioUsage> selection;
    std::ranges::copy_if(radios, std::back_inserter(selection), is_selected);
    return summarize_radios(selection, interval);
  };
  const auto is_last_hop = [&](const RadioUsage& radio) {
    return inputs.last_hop_radios.contains({radio.node, radio.index});
  };
  const std::span busiest = std::span(radios).first(std::min(radios.size(), kListedRadioCount));
  Json list = Json::array();
  for (const RadioUsage& radio : busiest) {
    list.push_back({{"node", to_string(radio.node)},
                    {"radio", radio.index},
                    {"is_last_hop", is_last_hop(radio)},
                    {"shares", compute_airtime_shares({&radio, 1}, interval)}});
  }
  Json gateway_input;
  for (std::size_t use = 0; use < kGatewayInputCounters.size(); ++use) {
    const double size_bytes = inputs.get_counter(kGatewayInputCounters[use]);
    gateway_input[kAirtimeUseNames[use]] = compute_ratio(size_bytes * 8 / 1e6, to_seconds(interval));
  }
  return {{"groups",
           {{"busiest", summarize_radios(busiest, interval)},
            {"last_hop", summarize_selection(is_last_hop)},
            {"gateway", summarize_selection([](const RadioUsage& radio) { return radio.node.role == Role::kGateway; })},
            {"all", summarize_radios(radios, interval)}}},
          {"busiest_radios", list},
          {"gateway_input_mbit_s", gateway_input}};
}

// The busiest radio's share of time in these uses.
double find_max_airtime_seconds(const NodeUsage& node, AirtimeUse first, AirtimeUse last) {
  double seconds = 0;
  for (const RadioAirtime& radio : node.radios) seconds = std::max(seconds, radio.sum_seconds(first, last));
  return seconds;
}

Json summarize_machines(const ReportInputs& inputs, Duration interval) {
  std::map<Role, std::map<std::string, std::vector<double>>> samples;
  for (const NodeUsage& node : inputs.nodes) {
    const auto add_sample = [&](const char* name, double total) {
      samples[node.id.role][name].push_back(total / to_seconds(interval));
    };
    add_sample("computing", node.cpu_seconds);
    add_sample("waiting_for_cpu", node.run_queue_seconds);
    add_sample("waiting_for_disk", node.disk_wait_seconds);
    add_sample("wired_sent_mbit_s", node.wired_sent_bytes * 8 / 1e6);
    add_sample("radio_sending", find_max_airtime_seconds(node, AirtimeUse::kMainStream, AirtimeUse::kChannelAccess));
    add_sample("radio_receiving", find_max_airtime_seconds(node, AirtimeUse::kReception, AirtimeUse::kReception));
    add_sample("radio_deferring",
               find_max_airtime_seconds(node, AirtimeUse::kOtherLinks, AirtimeUse::kWaitingForReceiver));
  }
  Json machines = Json::object();
  for (const auto& [role, activities] : samples) {
    Json& entry = machines[std::string(to_string(role))];
    for (const auto& [name, values] : activities) {
      entry["node_count"] = values.size();
      entry[name] = {{"mean", std::accumulate(values.begin(), values.end(), 0.0) / static_cast<double>(values.size())},
                     {"max", std::ranges::max(values)}};
    }
  }
  return machines;
}

// The radios' times are the mean hop's, times the mean route's hops.
Json summarize_mean_packet(const ReportInputs& inputs) {
  const auto divide_counters = [&](const char* numerator, const char* denominator) {
    return compute_ratio(inputs.get_counter(numerator), inputs.get_counter(denominator));
  };
  const double hop_count = divide_counters(kPacketHopCounter, kPacketCounter);
  return {{"hop_count", hop_count},
          {"in_nodes_ms", 1000 * divide_counters(kPacketAgeCounter, kPacketCounter)},
          {"in_radio_queues_ms", 1000 * hop_count * divide_counters(kHopQueueCounter, kHopCounter)},
          {"in_flight_ms", 1000 * hop_count * divide_counters(kHopFlightCounter, kHopCounter)}};
}

}  // namespace

Json summarize_usage(const ReportInputs& inputs, Duration interval) {
  return {{"mean_packet", summarize_mean_packet(inputs)},
          {"machines", summarize_machines(inputs, interval)},
          {"airtime", summarize_airtime(inputs, interval)}};
}

}  // namespace ridgeline::analysis
