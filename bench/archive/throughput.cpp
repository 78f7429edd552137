#include <fmt/format.h>

#include "archive/benchmarks.h"
#include "archive/loopback_cluster.h"
#include "core/random.h"

namespace ridgeline::archive {
namespace {

// Stores blocks on a fixed schedule. Latency counts from the scheduled time, so a stall of this thread counts too.
class LoadGenerator {
 public:
  LoadGenerator(LoopbackCluster& cluster, double rate_mb_s)
      : cluster_(cluster), blocks_per_second_(rate_mb_s * 1e6 / kBlockBytes), start_time_(cluster.get_now()) {
    Bytes noise(kNoiseBytes + kBlockBytes);
    std::ranges::generate(noise, Random(1));
    noise_ = SharedBytes(std::move(noise));
    cluster.saved_callback = [this](CameraId camera, BlockId block) {
      latencies.push_back(cluster_.get_now() - get_due_time(std::uint64_t{block.sequence} * kCameraCount + camera));
    };
  }

  void store_due_blocks() {
    for (const MonotonicTime now = cluster_.get_now(); get_due_time(stored_count) <= now; ++stored_count) {
      const auto sequence = static_cast<std::uint32_t>(stored_count / kCameraCount);
      const BlockHeader header{.camera = static_cast<CameraId>(stored_count % kCameraCount),
                               .id = {1, sequence},
                               .capture_utc = kStartUtc + sequence * kBlockDuration,
                               .duration = kBlockDuration};
      cluster_.get_client().store_block(now, {header, noise_.slice(stored_count % kNoiseBytes, kBlockBytes)});
      cluster_.request_poll();
    }
  }

  std::uint64_t stored_count = 0;
  std::vector<Duration> latencies;

 private:
  static constexpr std::size_t kNoiseBytes = 1 << 20;

  [[nodiscard]] MonotonicTime get_due_time(std::uint64_t index) const {
    return start_time_ + from_seconds(static_cast<double>(index) / blocks_per_second_);
  }

  LoopbackCluster& cluster_;
  double blocks_per_second_;
  MonotonicTime start_time_;
  SharedBytes noise_;
};

void measure_read_back(LoopbackCluster& cluster) {
  const MonotonicTime start = cluster.get_now();
  std::size_t block_count = 0;
  std::uint32_t finished_camera_count = 0;
  ArchiveClient::PageCallback handle_page = [&](MonotonicTime now, const ReadPage& page) {
    block_count += page.blocks.size();
    if (page.next) {
      cluster.get_client().read_page(now, *page.next, handle_page);
    } else {
      ++finished_camera_count;
    }
  };
  for (CameraId camera = 0; camera < kCameraCount; ++camera) {
    cluster.get_client().read_page(start, {.camera = camera}, handle_page);
  }
  cluster.request_poll();
  cluster.run_until([&] { return finished_camera_count == kCameraCount; });
  const double elapsed_s = to_seconds(cluster.get_now() - start);
  fmt::print("read back: {} blocks in {:.1f} s, {:.0f} MB/s\n", block_count, elapsed_s,
             static_cast<double>(block_count * kBlockBytes) / elapsed_s / 1e6);
}

}  // namespace

void measure_throughput(const std::filesystem::path& directory, const ThroughputOptions& options) {
  if (std::filesystem::exists(directory / "0")) throw ConfigError(directory.string() + " already has data");
  LoopbackCluster cluster(directory, {.archive_count = options.archive_count,
                                      .segment_bytes = options.segment_mib << 20,
                                      .commit_interval = from_seconds(options.commit_interval_ms / 1e3)});
  cluster.run_until_reconciled();

  LoadGenerator load(cluster, options.rate_mb_s);
  const MonotonicTime load_end = cluster.get_now() + from_seconds(options.duration_s);
  cluster.run_until([&] {
    load.store_due_blocks();
    return cluster.get_now() >= load_end;
  });
  std::size_t saved_count = load.latencies.size();
  fmt::print("saved {:.1f} MB/s; longest poll {:.0f} ms\n",
             static_cast<double>(saved_count * kBlockBytes) / options.duration_s / 1e6,
             to_milliseconds(cluster.get_longest_poll()));
  // More than one sealed segment means that compaction did not keep up, so the rate cannot be sustained.
  fmt::print("node 0: {:.0f} MB compacted, {} sealed segments\n",
             cluster.read_metric(0, "archive_bytes_compacted_total") / 1e6,
             cluster.read_metric(0, "archive_sealed_segments"));
  print_latencies("decoded to saved", std::exchange(load.latencies, {}));

  if (options.wipe) {
    cluster.wipe_node(0);
    const MonotonicTime start = cluster.get_now();
    cluster.run_until_reconciled([&] { load.store_due_blocks(); });
    fmt::print("catch-up of {:.0f} MB: {:.1f} s\n", static_cast<double>(saved_count * kBlockBytes) / 1e6,
               to_seconds(cluster.get_now() - start));
    print_latencies("decoded to saved during catch-up", load.latencies);
  }
  const MonotonicTime drain_end = cluster.get_now() + 10s;
  cluster.run_until(
      [&] { return saved_count + load.latencies.size() == load.stored_count || cluster.get_now() >= drain_end; });
  fmt::print("saved {} of {} blocks\n", saved_count + load.latencies.size(), load.stored_count);
  measure_read_back(cluster);
}

}  // namespace ridgeline::archive
