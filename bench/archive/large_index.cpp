// A month of video does not fit on a test machine, so only the index is of full size. Most chunk files are empty; every
// kProbeInterval-th holds one camera's real record, and the seeks go to those.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include "archive/benchmarks.h"
#include "archive/extent_index.h"
#include "archive/loopback_cluster.h"
#include "archive/segment_log.h"
#include "runtime/file_descriptor.h"
#include "runtime/posix_file_system.h"

namespace ridgeline::archive {
namespace {

constexpr std::int64_t kProbeInterval = 470;
// Rows are inserted in time order, as in service, so a camera's pages are spread over the whole database.
constexpr std::int64_t kFilesPerTransaction = 64;
const auto kBlocksPerChunk = static_cast<std::uint32_t>(ArchiveConfig().segment_bytes / kCameraCount / kBlockBytes);
const Duration kChunkDuration = kBlocksPerChunk * kBlockDuration;

std::int64_t get_file_count(int day_count) { return day_count * 24h / kChunkDuration; }
FileNumber get_file_number(std::int64_t file_index) { return (file_index + 1) * kChunkDuration.count(); }
CameraId get_probe_camera(std::int64_t file_index) { return file_index / kProbeInterval * 37 % kCameraCount; }

RecordEntry make_entry(CameraId camera, std::int64_t file_index, std::uint32_t position, const SharedBytes& media) {
  const auto sequence = static_cast<std::uint32_t>(file_index * kBlocksPerChunk + position);
  return {{.camera = camera,
           .id = {1, sequence},
           .capture_utc = kStartUtc + sequence * kBlockDuration,
           .duration = kBlockDuration,
           .is_keyframe = position % 10 == 0},
          static_cast<std::uint32_t>(media.size()),
          compute_checksum(media.view()),
          StorageTime{sequence * kBlockDuration}};
}

void write_chunk_file(FileSystem& file_system, std::int64_t file_index, const SharedBytes& media) {
  const auto file = file_system.open_file(format_file_name(get_file_number(file_index), FileKind::kChunks));
  if (file_index % kProbeInterval != 0) return;
  Record record;
  for (std::uint32_t position = 0; position < kBlocksPerChunk; ++position) {
    record.entries.push_back(make_entry(get_probe_camera(file_index), file_index, position, media));
  }
  std::vector<SharedBytes> pieces(kBlocksPerChunk + 1, media);
  pieces[0] = encode_directory(record);
  file->append(pieces);
}

// Commits every 10 ms of the valley's load, as a node does.
void write_full_segment(FileSystem& file_system, std::int64_t file_index, const SharedBytes& media) {
  constexpr CameraId kBlocksPerCommit = 20;
  DataFiles files(file_system);
  files.load_directory();
  SegmentLog log(files, {ArchiveConfig().segment_bytes, 1h});
  for (std::uint32_t position = 0; position < kBlocksPerChunk; ++position) {
    for (CameraId camera = 0; camera < kCameraCount; ++camera) {
      log.add_block(make_entry(camera, file_index, position, media), media);
      if ((camera + 1) % kBlocksPerCommit != 0) continue;
      log.start_commit(log.get_recovered_time());
      log.finish_commit(log.get_recovered_time());
    }
  }
}

void evict_page_cache(const std::filesystem::path& directory) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (!entry.is_regular_file() || entry.file_size() == 0) continue;
    const FileDescriptor file(check_system_call(::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC), "open"));
    ::fdatasync(file.get());
    ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

// Returns how long `start_request` takes to set its argument to true.
Duration time_request(LoopbackCluster& cluster, const std::function<void(bool& is_done)>& start_request) {
  const MonotonicTime start = cluster.get_now();
  bool is_done = false;
  start_request(is_done);
  cluster.request_poll();
  cluster.run_until([&] { return is_done; });
  return cluster.get_now() - start;
}

Duration time_seek(LoopbackCluster& cluster, std::int64_t file_index, Duration window) {
  const UtcTime time = kStartUtc + file_index * kChunkDuration + 105 * kBlockDuration;
  const ReadQuery query{.camera = get_probe_camera(file_index),
                        .start_utc = time,
                        .end_utc = time + window,
                        .start_at_keyframe = true,
                        .page_bytes = 10 * kBlockBytes};
  return time_request(cluster, [&](bool& is_done) {
    cluster.get_client().read_page(cluster.get_now(), query, [&](MonotonicTime, const ReadPage& page) {
      RIDGELINE_CHECK(page.blocks.size() == 10 && page.blocks[5].header.capture_utc == time);
      is_done = true;
    });
  });
}

Duration time_timeline(LoopbackCluster& cluster, CameraId camera, Duration window) {
  return time_request(cluster, [&](bool& is_done) {
    cluster.get_client().query_timeline(cluster.get_now(), camera, kStartUtc, kStartUtc + window,
                                        [&](MonotonicTime, const ArchiveTimeline& timeline) {
                                          RIDGELINE_CHECK(timeline.ranges.at(0).state == FootageState::kFootage);
                                          is_done = true;
                                        });
  });
}

}  // namespace

void generate_large_index(const std::filesystem::path& directory, int day_count) {
  if (std::filesystem::exists(directory / "0")) throw ConfigError(directory.string() + " already has data");
  const auto file_system = make_posix_file_system(directory / "0");
  const SharedBytes media(Bytes(kBlockBytes, 1));
  const std::int64_t file_count = get_file_count(day_count);
  ExtentIndex index(directory / "0" / "index.sqlite", false);
  std::vector<Extent> extents;
  for (std::int64_t file_index = 0; file_index < file_count; ++file_index) {
    write_chunk_file(*file_system, file_index, media);
    const FileNumber number = get_file_number(file_index);
    const RecordEntry first = make_entry(0, file_index, 0, media);
    const UtcTime start = first.header.capture_utc;
    for (CameraId camera = 0; camera < kCameraCount; ++camera) {
      extents.push_back({camera,
                         {first.get_number(), first.get_number() + kBlocksPerChunk},
                         {start, start + kChunkDuration},
                         number});
    }
    const bool is_batch_end = (file_index + 1) % kFilesPerTransaction == 0 || file_index + 1 == file_count;
    index.add_file({number, ArchiveConfig().segment_bytes, StorageTime{Duration{number}}},
                   is_batch_end ? std::exchange(extents, {}) : std::vector<Extent>{});
  }
  write_full_segment(*file_system, file_count, media);
  fmt::print("{} chunk files, {} extents\n", file_count, file_count * kCameraCount);
}

void measure_large_index(const std::filesystem::path& directory, int day_count, std::uint32_t archive_count) {
  fmt::print("index: {} MB\n", std::filesystem::file_size(directory / "0" / "index.sqlite") / 1'000'000);
  evict_page_cache(directory);
  const MonotonicTime start = ProcessClock().get_now();
  // Expiry would delete a probe, and the scrub would find the empty files.
  LoopbackCluster cluster(
      directory, {.archive_count = archive_count, .retention = 2 * day_count * 24h, .scrub_period = 100 * 365 * 24h});
  cluster.run_until([&] { return cluster.get_client().has_learned_epochs(); });
  fmt::print("restart with a cold page cache: {:.2f} s\n", to_seconds(cluster.get_now() - start));
  cluster.run_until_reconciled();
  fmt::print("reconciled after {:.1f} s\n", to_seconds(cluster.get_now() - start));

  const Duration month = day_count * 24h;
  std::array<std::vector<Duration>, 4> latencies;
  for (std::int64_t probe = 0; probe * kProbeInterval < get_file_count(day_count); ++probe) {
    latencies.at(probe % 2).push_back(
        time_seek(cluster, probe * kProbeInterval, probe % 2 == 0 ? Duration{1h} : month));
  }
  for (CameraId camera = 1; camera <= 20; ++camera) {
    latencies.at(2 + camera % 2).push_back(time_timeline(cluster, camera, camera % 2 == 0 ? Duration{24h} : month));
  }
  print_latencies("seek, reading to one hour later", latencies[0]);
  print_latencies("seek, reading to the end", latencies[1]);
  print_latencies("timeline of one day", latencies[2]);
  print_latencies("timeline of all days", latencies[3]);
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  fmt::print("peak resident memory: {} MiB; longest poll {:.0f} ms\n", usage.ru_maxrss / 1024,
             to_milliseconds(cluster.get_longest_poll()));
}

}  // namespace ridgeline::archive
