#include <fmt/core.h>

#include <chrono>
#include <ctime>

#include "fountain/tables.h"
#include "fountain/workloads.h"

namespace ridgeline {
namespace {

constexpr int kMinRoundCount = 3;
constexpr std::chrono::seconds kMinRowDuration{1};
constexpr std::chrono::milliseconds kMinRoundDuration{1};

struct Timing {
  double encode_us;
  double decode_us;
};

// Unlike wall time, it leaves out the time in which other processes had the core.
std::chrono::nanoseconds read_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + std::chrono::nanoseconds{time.tv_nsec};
}

double measure_call_us(const std::function<void()>& function) {
  const auto start = read_cpu_time();
  std::chrono::duration<double, std::micro> elapsed{};
  std::size_t call_count = 0;
  // Doubling keeps the cost of reading the clock out of sub-microsecond results.
  for (std::size_t target_count = 1; elapsed < kMinRoundDuration; target_count *= 2) {
    for (; call_count < target_count; ++call_count) function();
    elapsed = read_cpu_time() - start;
  }
  return elapsed.count() / call_count;
}

double compute_median(std::vector<double> samples) {
  std::ranges::sort(samples);
  return samples[samples.size() / 2];
}

// Returns each workload's median. The workloads alternate, so that changes in machine load affect all alike.
std::vector<Timing> measure_workloads(const std::vector<Workload>& workloads) {
  std::vector<std::vector<double>> encode_us(workloads.size());
  std::vector<std::vector<double>> decode_us(workloads.size());
  const auto deadline = std::chrono::steady_clock::now() + kMinRowDuration;
  for (int round = 0; round < kMinRoundCount || std::chrono::steady_clock::now() < deadline; ++round) {
    for (std::size_t index = 0; index < workloads.size(); ++index) {
      encode_us[index].push_back(measure_call_us(workloads[index].encode));
      decode_us[index].push_back(measure_call_us(workloads[index].decode));
    }
  }
  std::vector<Timing> timings(workloads.size());
  for (std::size_t index = 0; index < workloads.size(); ++index) {
    timings[index] = {compute_median(encode_us[index]), compute_median(decode_us[index])};
  }
  return timings;
}

void print_timing_row(const Transfer& transfer, const std::vector<Workload>& workloads) {
  fmt::print("| {} | {} |", transfer.block.source_count, transfer.lost_ids.size());
  for (const Timing timing : measure_workloads(workloads)) {
    fmt::print(" {:.2f} / {:.2f} |", timing.encode_us, timing.decode_us);
  }
  fmt::print("\n");
}

}  // namespace

void print_kernel_ratio_table(const SourceCounts& source_counts, const TransferOptions& options) {
  fmt::print(
      "| K | lost | kernel, us | encode, us | decode, us | encode / kernel | decode / kernel | "
      "decode / (kernel + copy) | copy / kernel |\n| --- | --- | --- | --- | --- | --- | --- | --- | --- |\n");
  for (const std::size_t source_count : source_counts) {
    const Transfer transfer(source_count, options);
    const auto timings = measure_workloads(
        {make_kernel_workload(transfer), make_fountain_workload(transfer), make_copy_workload(transfer)});
    const Timing kernel = timings[0];
    const Timing dense = timings[1];
    fmt::print("| {} | {} | {:.2f} | {:.2f} | {:.2f} | {:.2f} | {:.2f} | {:.2f} | {:.2f} |\n", source_count,
               transfer.lost_ids.size(), kernel.encode_us, dense.encode_us, dense.decode_us,
               dense.encode_us / kernel.encode_us, dense.decode_us / kernel.encode_us,
               dense.decode_us / kernel.decode_us, timings[2].decode_us / kernel.encode_us);
  }
}

void print_peer_speed_table(const SourceCounts& source_counts, const TransferOptions& options) {
  fmt::print(
      "Encode / decode, in microseconds per block\n\n| K | lost | Dense | lcrq | Reed-Solomon |\n"
      "| --- | --- | --- | --- | --- |\n");
  for (const std::size_t source_count : source_counts) {
    const Transfer transfer(source_count, options);
    std::vector workloads{make_fountain_workload(transfer), make_lcrq_workload(transfer)};
    if (source_count + transfer.lost_ids.size() <= 256) workloads.push_back(make_reed_solomon_workload(transfer));
    print_timing_row(transfer, workloads);
  }
}

}  // namespace ridgeline
