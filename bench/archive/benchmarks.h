#pragma once

#include <filesystem>
#include <vector>

#include "core/units.h"

namespace ridgeline::archive {

// The valley's load: 1.5 Mbit/s per camera in 200 ms blocks.
inline constexpr std::uint32_t kCameraCount = 400;
inline constexpr std::size_t kBlockBytes = 37'500;
inline constexpr Duration kBlockDuration = 200ms;
inline constexpr UtcTime kStartUtc{1'800'000'000s};

struct ThroughputOptions {
  std::uint32_t archive_count = 3;
  double rate_mb_s = 75;
  double duration_s = 20;
  std::uint64_t segment_mib = 4096;
  double commit_interval_ms = 10;
  // Wipes node 0 at the end, and times its catch-up under the same load.
  bool wipe = false;
};

struct FeedOptions {
  std::uint32_t gateway = 0;
  std::vector<std::string> archive_addresses;
  int block_ms = 500;
  // Stores all cameras, as zeros, which disk_model_shim does not write, and under a new epoch.
  bool is_for_disk_model = false;
  // Sent at once on SIGUSR1.
  std::size_t burst_mb = 50;
};

// Stores half of the valley's load on nodes whose wired key is all zeros, and prints its progress as JSON lines.
void run_feed(const FeedOptions& options);

// Each prints its results. Node i keeps its data in `directory`/i.
void measure_throughput(const std::filesystem::path& directory, const ThroughputOptions& options);
void generate_large_index(const std::filesystem::path& directory, int day_count);
// Writes `directory`/template, a data directory whose footage disk_model_shim synthesizes from the first GOP of
// `video_file`.
void generate_virtual_archive(const std::filesystem::path& directory, const std::string& video_file, int day_count,
                              bool has_disks);
void measure_large_index(const std::filesystem::path& directory, int day_count, std::uint32_t archive_count);

}  // namespace ridgeline::archive
