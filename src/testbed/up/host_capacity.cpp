#include "testbed/up/host_capacity.h"

#include <fmt/format.h>

#include <array>
#include <fstream>

#include "runtime/program.h"
#include "testbed/node/emulated_radio.h"
#include "testbed/up/child_process.h"

namespace ridgeline {
namespace {

// Rounded from the valley's figures in docs/results.md, by Role.
constexpr std::array<double, 5> kMemoryMibPerProcess{1, 10, 500, 200, 10};
constexpr double kCoresPerMbitHop = 0.003;
constexpr double kHistoryBytesPerCameraSecond = 10e3;
constexpr double kMinFreeDiskBytes = 128e6;
constexpr double kMinSocketBufferBytes = 1 << 20;
constexpr double kMaxLateFrameRatio = 0.01;

double get_free_bytes(const std::filesystem::path& directory) {
  return static_cast<double>(std::filesystem::space(directory).available);
}

struct Demand {
  double core_count = 0;
  double memory_mib = 0;
  double disk_bytes = 0;
};

Demand estimate_demand(const RunPlan& plan) {
  const Topology& topology = plan.topology;
  const Scenario& scenario = plan.scenario;
  double bits_per_second = 0;
  for (const DataRate bitrate : topology.camera_bitrates)
    bits_per_second += static_cast<double>(bitrate.bits_per_second);
  // A run without an end is checked again as it goes.
  const double seconds = to_seconds(scenario.get_drain_end());
  const double copy_share = std::min(1.0, 3.0 / std::max(topology.archive_count, 1U));
  double archive_bytes = bits_per_second / 8 * seconds * copy_share;
  if (const auto quota_bytes = scenario.archive.quota_bytes) {
    const auto quota = static_cast<double>(*quota_bytes);
    archive_bytes = scenario.duration == 0us ? quota : std::min(archive_bytes, quota);
  }
  const double cores_per_node = kCoresPerMbitHop * bits_per_second / 1e6 * topology.cost_floor /
                                static_cast<double>(plan.placement.get_processes().size());

  Demand demand{.disk_bytes = kMinFreeDiskBytes + kHistoryBytesPerCameraSecond * topology.camera_count * seconds};
  for (const PlacedProcess& process : plan.placement.get_processes()) {
    if (process.host_index != plan.options.host_index) continue;
    demand.core_count += cores_per_node;
    // The wired nodes' buffers follow the traffic.
    demand.memory_mib += kMemoryMibPerProcess.at(static_cast<std::size_t>(process.id.role)) *
                         (is_wired(process.id.role) ? std::clamp(bits_per_second / 600e6, 0.1, 1.0) : 1);
    if (process.id.role == Role::kArchive) demand.disk_bytes += archive_bytes;
  }
  return demand;
}

}  // namespace

CoreSeconds read_core_seconds(const std::filesystem::path& stat_path) {
  enum Field : std::uint8_t { kIdle = 3, kIoWait = 4, kSteal = 7 };
  std::array<double, kSteal + 1> ticks{};
  std::string label;
  std::ifstream file(stat_path);
  file >> label;
  for (double& value : ticks) file >> value;
  const auto ticks_per_second = static_cast<double>(::sysconf(_SC_CLK_TCK));
  // The kernel measures idle time exactly. It samples busy time on its timer tick, which beats against the nodes' tick.
  return {.busy = to_seconds(read_steady_clock()) * static_cast<double>(::sysconf(_SC_NPROCESSORS_ONLN)) -
                  (ticks[kIdle] + ticks[kIoWait]) / ticks_per_second,
          .steal = ticks[kSteal] / ticks_per_second};
}

void check_host_capacity(const RunPlan& plan) {
  const Demand demand = estimate_demand(plan);
  const double memory_mib = read_labeled_number("/proc/meminfo", "MemAvailable:") / 1024;
  if (demand.memory_mib > memory_mib) {
    throw std::runtime_error(fmt::format(
        "this host is too small: its nodes need about {:.0f} MiB of memory, and {:.0f} MiB is available; use "
        "`simulate`, or divide the nodes among hosts",
        demand.memory_mib, memory_mib));
  }
  const double disk_bytes = get_free_bytes(plan.get_nodes_directory());
  if (demand.disk_bytes > disk_bytes) {
    throw std::runtime_error(fmt::format(
        "this host's disk is too small: the run needs about {:.1f} GB in {}, and {:.1f} GB is free; shorten the run, "
        "set archive.quota_mib or use --data-directory",
        demand.disk_bytes / 1e9, plan.get_nodes_directory().string(), disk_bytes / 1e9));
  }
  if (demand.core_count > count_usable_cores()) {
    plan.report_warning(fmt::format(
        "this host is too small: its nodes need about {:.1f} cores, and it has {:g}. Lost video will be the host's "
        "doing; use `simulate`, or divide the nodes among hosts",
        demand.core_count, count_usable_cores()));
  }
  const double buffer_bytes = read_labeled_number("/proc/sys/net/core/rmem_max", "");
  if (demand.core_count > 1 && buffer_bytes < kMinSocketBufferBytes) {
    plan.report_warning(fmt::format(
        "net.core.rmem_max is {:.0f}, so the kernel may drop frames; run: sysctl -w net.core.rmem_max=4194304",
        buffer_bytes));
  }
}

void require_free_disk_space(const RunPlan& plan) {
  for (const std::filesystem::path& directory : {plan.get_nodes_directory(), plan.options.output_directory}) {
    const double free_bytes = get_free_bytes(directory);
    if (free_bytes >= kMinFreeDiskBytes) continue;
    throw std::runtime_error(
        fmt::format("the disk of {} has only {:.0f} MB free; shorten the run or set archive.quota_mib",
                    directory.string(), free_bytes / 1e6));
  }
}

nlohmann::ordered_json describe_host_load(const HostMeasurement& measurement, Duration interval) {
  const double drop_count = sum_role_metric(measurement.metrics, UdpTransport::kKernelDropMetric);
  const double late_ratio = sum_role_metric(measurement.metrics, "radio_frames_late_total") /
                            std::max(1.0, sum_role_metric(measurement.metrics, "radio_frames_received_total"));
  const double busy_cores = measurement.core_seconds.busy / to_seconds(interval);
  nlohmann::ordered_json entry{{"core_count", measurement.core_count},
                               {"busy_cores", busy_cores},
                               {"steal_cores", measurement.core_seconds.steal / to_seconds(interval)},
                               {"kernel_drops", drop_count},
                               {"late_frame_ratio", late_ratio},
                               {"overload", nullptr}};
  if (drop_count > 0 || late_ratio > kMaxLateFrameRatio) {
    entry["overload"] = fmt::format(
        "its kernel dropped {:.0f} packets and {:.1f}% of the frames reached their node over {:g} ms late, with {:.1f} "
        "of {:g} cores busy",
        drop_count, 100 * late_ratio, to_milliseconds(EmulatedRadio::kLateThreshold), busy_cores,
        measurement.core_count);
  }
  return entry;
}

}  // namespace ridgeline
