#pragma once

#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>

#include "testbed/analysis/node_usage.h"

namespace ridgeline {

// The bytes of the frames that reached gateways, indexed by AirtimeUse.
inline constexpr std::array kGatewayInputCounters = {"radio_gateway_main_stream_bytes_total",
                                                     "radio_gateway_substream_bytes_total",
                                                     "radio_gateway_backfill_bytes_total"};

// The main stream's frames that arrived, with their times per hop; and those that reached a gateway, with their routes.
inline constexpr const char* kHopCounter = "radio_main_stream_hops_total";
inline constexpr const char* kHopQueueCounter = "radio_main_stream_queue_seconds_total";
inline constexpr const char* kHopFlightCounter = "radio_main_stream_flight_seconds_total";
inline constexpr const char* kPacketCounter = "radio_gateway_packets_total";
inline constexpr const char* kPacketHopCounter = "radio_gateway_packet_hops_total";
inline constexpr const char* kPacketAgeCounter = "radio_gateway_packet_age_seconds_total";

// What a runtime measures beside the history. Every count covers the measured interval only.
struct ReportInputs {
  double rate_mbit_s = 0;
  double capacity_bound_mbit_s = 0;
  std::optional<double> capacity_limit_mbit_s;
  double cost_floor = 0;
  // Of the links' mean loss.
  struct {
    double min = 0;
    double mean = 0;
    double max = 0;
  } link_loss;

  // From the radio emulator. A broadcast counts once in `airtime_bytes`, and once per neighbor in the frame counts.
  std::uint64_t airtime_bytes = 0;
  std::uint64_t sent_frame_count = 0;
  std::uint64_t lost_frame_count = 0;
  // Frames that the host dropped; 0 in `simulate`.
  std::uint64_t kernel_drop_count = 0;

  // The increase of each "_total" metric of Node::visit_metrics, summed over all nodes and boots. The report needs
  // frames_dropped_*_total, symbol_bytes_sent_total and symbols_delivered_hops_<N>_total, and lists them all.
  std::map<std::string, double> node_counters;

  // For `time_budget`. A last-hop radio is one with a link to a gateway.
  std::vector<NodeUsage> nodes;
  std::set<std::pair<NodeId, std::size_t>> last_hop_radios;
  std::map<CameraId, IdealRoute> routes;

  // `up` only, keyed by to_string(Role).
  std::map<std::string, double> cpu_cores;
  std::map<std::string, double> pss_mib;

  // Further top-level fields, such as the seed or the hosts' clock offsets.
  nlohmann::ordered_json extra_fields = nlohmann::ordered_json::object();

  // 0 if no node has it.
  [[nodiscard]] double get_counter(const std::string& name) const {
    const auto counter = node_counters.find(name);
    return counter == node_counters.end() ? 0 : counter->second;
  }
};

// Reads OUTPUT_DIRECTORY/history, writes OUTPUT_DIRECTORY/report.json and returns its contents. Throws
// std::runtime_error if the history is unreadable. An incomplete one sets the report's `history_error`.
nlohmann::ordered_json write_report(const std::filesystem::path& output_directory, const ReportInputs& inputs);

// Returns a few lines with the headline figures and the violations, for the terminal.
std::string format_report_summary(const nlohmann::ordered_json& report);
// Returns the report's `time_budget` as Markdown tables. Throws nlohmann::json::exception if a field is missing.
std::string format_time_budget(const nlohmann::ordered_json& report);

}  // namespace ridgeline
