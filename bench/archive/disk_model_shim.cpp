// An LD_PRELOAD library that gives an archive node's files the timing of the devices in disk_model.h.
//
// It models the page cache (unbounded), Linux's readahead, posix_fadvise(), O_DIRECT and the file system's journal.
// Files are contiguous and inodes are cached, so the model favors the node. It skips real syncs, stores pages of zeros
// as holes, and synthesizes empty chunk files (virtual_footage.h): never use it on real footage.
//
// SHIM_CONTROL_FILE  An array of doubles, indexed by Field, which the caller maps too.
// SHIM_HAS_DISKS     If set, each directory `disk-N` is a hard disk, and the rest an SSD. Otherwise all is one array.
// SHIM_GOP_FILE      The media of synthesized blocks.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <cstdarg>
#include <cstring>
#include <fstream>
#include <map>
#include <memory>
#include <mutex>
#include <numeric>
#include <optional>
#include <set>
#include <string_view>
#include <thread>
#include <unordered_map>
#include <utility>
#include <vector>

#include "archive/disk_model.h"
#include "archive/virtual_footage.h"

#define REAL(name)                                         \
  ([] {                                                    \
    static auto* const symbol = ::dlsym(RTLD_NEXT, #name); \
    return reinterpret_cast<decltype(&::name)>(symbol);    \
  }())

namespace {

using namespace disk_model;
using namespace virtual_footage;

enum FileKind : std::uint8_t { kSegment, kChunk, kIndex };

constexpr std::uint64_t kFileSpacingBytes = kStripeUnitBytes * kArrayDataDiskCount * 4096;

double get_now() { return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count(); }

struct File {
  // 64 consecutive pages.
  struct PageGroup {
    std::uint64_t cached_mask = 0;
    double ready_time = 0;
    double direct_write_time = 0;
  };

  bool is_cached(std::uint64_t page) { return groups[page / 64].cached_mask >> page % 64 & 1; }
  void mark_cached(std::uint64_t begin, std::uint64_t end, double ready_time) {
    for (std::uint64_t page = begin; page < end; ++page) {
      PageGroup& group = groups[page / 64];
      group.cached_mask |= std::uint64_t{1} << page % 64;
      group.ready_time = std::max(group.ready_time, ready_time);
    }
  }

  FileKind kind = kSegment;
  std::uint64_t address = 0;
  Device* device = nullptr;
  // Set if the content is synthesized.
  std::optional<VirtualFile> virtual_file;
  double cache_generation = 0;
  std::unordered_map<std::uint64_t, PageGroup> groups;
  std::set<std::uint64_t> dirty_pages;
};

struct OpenFile {
  std::shared_ptr<File> file;
  bool is_direct = false;
  bool has_readahead = true;
  std::uint64_t window_end = 0;
  std::uint64_t window_pages = 0;
  // A read of this page starts the next readahead window.
  std::uint64_t trigger_page = UINT64_MAX;
};

class VirtualContent {
 public:
  VirtualContent() {
    std::ifstream input(std::getenv("SHIM_GOP_FILE"), std::ios::binary);
    input.read(reinterpret_cast<char*>(sizes_.data()), sizeof sizes_);
    gop_.resize(std::accumulate(sizes_.begin(), sizes_.end(), std::size_t{0}));
    input.read(gop_.data(), std::ssize(gop_));
    for (std::size_t index = 0, offset = 0; index < kBlocksPerGop; offset += sizes_[index++]) {
      checksums_[index] = XXH3_64bits(gop_.data() + offset, sizes_[index]);
    }
  }

  [[nodiscard]] std::uint64_t get_file_bytes(VirtualFile file) const {
    return file.get_record_count() * compute_record_bytes(gop_.size());
  }

  std::size_t read_bytes(VirtualFile file, char* output, std::size_t size_bytes, std::uint64_t offset) const {
    const std::uint64_t record_bytes = compute_record_bytes(gop_.size());
    const std::uint64_t end = std::clamp(get_file_bytes(file), offset, offset + size_bytes);
    for (std::uint64_t position = offset; position < end;) {
      const std::uint64_t record_position = position % record_bytes;
      std::string directory;
      std::string_view source;
      if (record_position < kDirectoryBytes) {
        directory =
            encode_directory(file.segment_index, file.get_camera(position / record_bytes), position - record_position);
        source = std::string_view(directory).substr(record_position);
      } else {
        source = std::string_view(gop_).substr((record_position - kDirectoryBytes) % gop_.size());
      }
      position += source.copy(output + (position - offset), end - position);
    }
    return end - offset;
  }

 private:
  // See docs/disk-format.md.
  [[nodiscard]] std::string encode_directory(std::int64_t file_index, std::uint64_t camera,
                                             std::uint64_t offset) const {
    std::string bytes = "RLREC\1";
    const auto append_integer = [&](std::uint64_t value, std::size_t size_bytes) {
      bytes.append(reinterpret_cast<const char*>(&value), size_bytes);
    };
    append_integer(kBlocksPerRecord, 2);
    for (std::uint32_t position = 0; position < kBlocksPerRecord; ++position) {
      const std::uint64_t sequence = file_index * kBlocksPerRecord + position;
      const std::uint32_t phase = position % kBlocksPerGop;
      const std::uint64_t time_us = sequence * kBlockUs;
      const std::pair<std::uint64_t, std::size_t> fields[] = {{camera, 4},
                                                              {std::uint64_t{1} << 32 | sequence, 8},
                                                              {1, 8},
                                                              {time_us, 8},
                                                              {kStartUtcUs + time_us, 8},
                                                              {kBlockUs, 4},
                                                              {kFramesPerBlock, 2},
                                                              {phase == 0, 1},
                                                              {0, 3},
                                                              {sizes_[phase], 4},
                                                              {checksums_[phase], 8},
                                                              {time_us, 8}};
      for (const auto& [value, size_bytes] : fields) append_integer(value, size_bytes);
    }
    append_integer(XXH3_64bits_withSeed(bytes.data(), bytes.size(), offset), 8);
    return bytes;
  }

  BlockSizes sizes_{};
  std::array<std::uint64_t, kBlocksPerGop> checksums_{};
  std::string gop_;
};

struct State {
  std::mutex mutex;
  bool has_disks = std::getenv("SHIM_HAS_DISKS") != nullptr;
  DiskArray array{kArrayDataDiskCount};
  SolidStateDisk ssd;
  std::vector<DiskArray> disks{kFootageDiskCount, DiskArray(1)};
  VirtualContent content;
  std::map<std::string, std::shared_ptr<File>> files;
  std::unordered_map<int, std::shared_ptr<OpenFile>> open_files;
};

// Never destroyed, since other threads call in during exit.
State& get_state() {
  static State* const state = new State;
  return *state;
}

std::shared_ptr<OpenFile> find_open_file(int descriptor) {
  const std::scoped_lock lock(get_state().mutex);
  const auto entry = get_state().open_files.find(descriptor);
  return entry == get_state().open_files.end() ? nullptr : entry->second;
}

Device& find_device(std::string_view path) {
  State& state = get_state();
  if (!state.has_disks) return state.array;
  constexpr std::string_view kPrefix = "/disk-";
  const std::size_t position = path.rfind(kPrefix);
  if (position == std::string_view::npos) return state.ssd;
  return state.disks.at(std::stoul(std::string(path.substr(position + kPrefix.size()))));
}

int open_file(const char* path, int flags, mode_t mode) {
  const int descriptor = REAL(open)(path, flags, mode);
  const std::string_view name = std::string_view(path).substr(std::string_view(path).rfind('/') + 1);
  const bool is_index = name.starts_with("index.sqlite");
  const bool is_data_file = name.find(".v1.") == 16;
  // A node's other files and its directories only take time to sync.
  const bool is_in_data_directory = std::string_view(path).find("/data") != std::string_view::npos;
  if (descriptor < 0 || !is_in_data_directory) return descriptor;
  if (is_data_file) REAL(posix_fadvise)(descriptor, 0, 0, POSIX_FADV_RANDOM);
  State& state = get_state();
  const std::scoped_lock lock(state.mutex);
  const std::string key(is_data_file ? name.substr(0, 16) : is_index ? name : path);
  std::shared_ptr<File>& file = state.files[key];
  if (!file) {
    file = std::make_shared<File>();
    file->kind = name.ends_with(".segment") ? kSegment : is_data_file ? kChunk : kIndex;
    file->device = &find_device(path);
    file->address = (1 + XXH3_64bits(key.data(), key.size()) % 1'000'000) * kFileSpacingBytes;
    if (name.ends_with(".chunks") && ::lseek(descriptor, 0, SEEK_END) == 0) {
      const std::int64_t number = std::stoll(key);
      file->virtual_file = {number / kFileUs - 1, static_cast<std::uint32_t>(number % kFileUs),
                            state.has_disks ? kStripeCount : 1};
    }
  }
  state.open_files[descriptor] = std::make_shared<OpenFile>(OpenFile{file});
  return descriptor;
}

void wait_until(double end_time, const File& file, Field main_thread_field) {
  const double delay_s = end_time - get_now();
  if (delay_s <= 0 || get_fields()[kIsDelayEnabled] == 0) return;
  if (::gettid() == ::getpid()) get_fields()[file.kind == kIndex ? kMainIndexSeconds : main_thread_field] += delay_s;
  std::this_thread::sleep_for(std::chrono::duration<double>(delay_s));
}

void load_pages(double now, File& file, std::uint64_t begin, std::uint64_t end) {
  while (begin < end) {
    std::uint64_t run_end = begin;
    while (run_end < end && !file.is_cached(run_end) &&
           (run_end == begin || run_end % (kStripeUnitBytes / kPageBytes) != 0))
      ++run_end;
    if (run_end > begin) {
      file.mark_cached(begin, run_end,
                       file.device->read_range(now, file.address + begin * kPageBytes, (run_end - begin) * kPageBytes));
    }
    begin = std::max(run_end, begin + 1);
  }
}

// Returns false if reads of the file take no time. Requires the lock.
bool prepare_read(File& file) {
  const double* const fields = get_fields();
  if (fields[kIsDelayEnabled] == 0 || (file.kind == kIndex && fields[kIsIndexCached] != 0)) return false;
  if (std::exchange(file.cache_generation, fields[kCacheGeneration]) != fields[kCacheGeneration] &&
      file.kind != kSegment)
    file.groups.clear();
  return true;
}

double schedule_read(OpenFile& handle, std::uint64_t offset, std::uint64_t size_bytes) {
  const std::scoped_lock lock(get_state().mutex);
  File& file = *handle.file;
  get_fields()[kSegmentReadBytes + int{file.kind}] += size_bytes;
  if (!prepare_read(file)) return 0;
  const std::uint64_t max_readahead_pages = file.device->get_max_readahead_pages();
  const double now = get_now();
  const std::uint64_t begin = offset / kPageBytes;
  const std::uint64_t end = (offset + size_bytes + kPageBytes - 1) / kPageBytes;
  if (!get_state().has_disks && now < file.groups[begin / 64].direct_write_time + kDeviceCacheSeconds)
    return now + kCacheLatencySeconds;
  if (handle.has_readahead && handle.trigger_page >= begin && handle.trigger_page < end) {
    handle.window_pages =
        std::min(max_readahead_pages, handle.window_pages * (handle.window_pages < max_readahead_pages / 16 ? 4 : 2));
    handle.trigger_page = std::exchange(handle.window_end, handle.window_end + handle.window_pages);
    load_pages(now, file, handle.trigger_page, handle.window_end);
  }
  std::uint64_t missing = begin;
  while (missing < end && file.is_cached(missing)) ++missing;
  if (handle.has_readahead && missing < end && (missing == 0 || file.is_cached(missing - 1))) {
    const std::uint64_t page_count = std::bit_ceil(end - missing);
    handle.window_pages = std::min(max_readahead_pages, page_count * (page_count <= max_readahead_pages / 32 ? 4 : 2));
    handle.window_end = missing + handle.window_pages;
    handle.trigger_page = end;
    load_pages(now, file, missing, handle.window_end);
  }
  load_pages(now, file, missing, end);
  double ready_time = 0;
  for (std::uint64_t group = begin / 64; group * 64 < end; ++group)
    ready_time = std::max(ready_time, file.groups[group].ready_time);
  return ready_time;
}

double schedule_write(OpenFile& handle, std::uint64_t offset, std::uint64_t size_bytes) {
  const std::scoped_lock lock(get_state().mutex);
  File& file = *handle.file;
  get_fields()[kSegmentWriteBytes + int{file.kind}] += size_bytes;
  const std::uint64_t end = (offset + size_bytes + kPageBytes - 1) / kPageBytes;
  if (handle.is_direct) {
    for (std::uint64_t group = offset / kPageBytes / 64; group * 64 < end; ++group)
      file.groups[group].direct_write_time = get_now();
    return get_fields()[kIsDelayEnabled] == 0
               ? 0
               : file.device->write_range(get_now(), file.address + offset, size_bytes, false);
  }
  file.mark_cached(offset / kPageBytes, end, 0);
  for (std::uint64_t page = offset / kPageBytes; page < end; ++page)
    file.dirty_pages.insert(file.dirty_pages.end(), page);
  return 0;
}

double schedule_sync(File& file) {
  const std::scoped_lock lock(get_state().mutex);
  ++get_fields()[kSegmentSyncCount + int{file.kind}];
  std::vector<std::pair<std::uint64_t, std::uint64_t>> runs;
  for (const std::uint64_t page : std::exchange(file.dirty_pages, {})) {
    if (runs.empty() || runs.back().second != page) runs.emplace_back(page, page);
    ++runs.back().second;
  }
  if (get_fields()[kIsDelayEnabled] == 0) return 0;
  const double now = get_now();
  double end_time = now;
  for (const auto& [begin, end] : runs) {
    end_time = std::max(end_time, file.device->write_range(now, file.address + begin * kPageBytes,
                                                           (end - begin) * kPageBytes, runs.size() > 2));
  }
  return file.device->flush_writes(end_time);
}

ssize_t read_sparse(int descriptor, char* output, std::size_t size_bytes, off_t offset) {
  const off_t end =
      std::clamp<off_t>(::lseek(descriptor, 0, SEEK_END), offset, offset + static_cast<off_t>(size_bytes));
  std::memset(output, 0, end - offset);
  for (off_t position = offset; (position = ::lseek(descriptor, position, SEEK_DATA)) >= 0 && position < end;) {
    const off_t data_end = std::min(end, ::lseek(descriptor, position, SEEK_HOLE));
    if (REAL(pread)(descriptor, output + (position - offset), data_end - position, position) < 0) return -1;
    position = data_end;
  }
  return end - offset;
}

bool write_sparse(int descriptor, const char* input, std::size_t size_bytes, off_t offset) {
  static constexpr char kZeros[kPageBytes] = {};
  for (std::size_t position = 0; position < size_bytes;) {
    const std::size_t piece_bytes = std::min(size_bytes - position, kPageBytes - (offset + position) % kPageBytes);
    if (std::memcmp(input + position, kZeros, piece_bytes) != 0 &&
        REAL(pwrite)(descriptor, input + position, piece_bytes, offset + static_cast<off_t>(position)) < 0)
      return false;
    position += piece_bytes;
  }
  return true;
}

bool extend_file(int descriptor, off_t size_bytes) {
  return ::lseek(descriptor, 0, SEEK_END) >= size_bytes || ::ftruncate(descriptor, size_bytes) == 0;
}

}  // namespace

extern "C" {

int open(const char* path, int flags, ...) {
  std::va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = va_arg(arguments, mode_t);
  va_end(arguments);
  return open_file(path, flags, mode);
}
int open64(const char* path, int flags, ...) __attribute__((alias("open")));

int close(int descriptor) {
  {
    const std::scoped_lock lock(get_state().mutex);
    get_state().open_files.erase(descriptor);
  }
  return REAL(close)(descriptor);
}

int fcntl(int descriptor, int command, ...) {
  std::va_list arguments;
  va_start(arguments, command);
  const long argument = va_arg(arguments, long);
  va_end(arguments);
  const auto handle = command == F_SETFL ? find_open_file(descriptor) : nullptr;
  if (!handle) return REAL(fcntl)(descriptor, command, argument);
  handle->is_direct = (argument & O_DIRECT) != 0;
  return 0;
}

int fstat(int descriptor, struct stat* status) noexcept {
  const int result = REAL(fstat)(descriptor, status);
  const auto handle = find_open_file(descriptor);
  if (result == 0 && handle && handle->file->virtual_file)
    status->st_size = static_cast<off_t>(get_state().content.get_file_bytes(*handle->file->virtual_file));
  return result;
}

ssize_t pread(int descriptor, void* output, std::size_t size_bytes, off_t offset) {
  const auto handle = find_open_file(descriptor);
  if (!handle) return REAL(pread)(descriptor, output, size_bytes, offset);
  const File& file = *handle->file;
  const ssize_t result = file.kind == kIndex ? REAL(pread)(descriptor, output, size_bytes, offset)
                         : file.virtual_file ? static_cast<ssize_t>(get_state().content.read_bytes(
                                                   *file.virtual_file, static_cast<char*>(output), size_bytes, offset))
                                             : read_sparse(descriptor, static_cast<char*>(output), size_bytes, offset);
  if (result > 0) wait_until(schedule_read(*handle, offset, result), file, kMainReadSeconds);
  return result;
}
ssize_t pread64(int descriptor, void* output, std::size_t size_bytes, off64_t offset) __attribute__((alias("pread")));

ssize_t pwritev(int descriptor, const iovec* buffers, int buffer_count, off_t offset) {
  const auto handle = find_open_file(descriptor);
  if (!handle) return REAL(pwritev)(descriptor, buffers, buffer_count, offset);
  off_t end = offset;
  for (int index = 0; index < buffer_count; end += static_cast<off_t>(buffers[index++].iov_len)) {
    const iovec& buffer = buffers[index];
    const bool is_written =
        handle->file->kind == kIndex
            ? REAL(pwrite)(descriptor, buffer.iov_base, buffer.iov_len, end) >= 0
            : write_sparse(descriptor, static_cast<const char*>(buffer.iov_base), buffer.iov_len, end);
    if (!is_written) return -1;
  }
  if (!extend_file(descriptor, end)) return -1;
  wait_until(schedule_write(*handle, offset, end - offset), *handle->file, kMainWriteSeconds);
  return end - offset;
}

ssize_t pwrite(int descriptor, const void* input, std::size_t size_bytes, off_t offset) {
  const iovec buffer{const_cast<void*>(input), size_bytes};
  return pwritev(descriptor, &buffer, 1, offset);
}
ssize_t pwrite64(int descriptor, const void* input, std::size_t size_bytes, off64_t offset)
    __attribute__((alias("pwrite")));

int fdatasync(int descriptor) {
  if (const auto handle = find_open_file(descriptor))
    wait_until(schedule_sync(*handle->file), *handle->file, kMainWriteSeconds);
  return 0;
}
int fsync(int descriptor) __attribute__((alias("fdatasync")));

int posix_fallocate(int descriptor, off_t offset, off_t size_bytes) {
  return extend_file(descriptor, offset + size_bytes) ? 0 : errno;
}

int posix_fadvise(int descriptor, off_t offset, off_t size_bytes, int advice) noexcept {
  const auto handle = find_open_file(descriptor);
  if (!handle) return REAL(posix_fadvise)(descriptor, offset, size_bytes, advice);
  const std::scoped_lock lock(get_state().mutex);
  if (advice == POSIX_FADV_RANDOM) handle->has_readahead = false;
  // Linux starts the reads and returns, and limits one call to about the readahead size.
  if (advice == POSIX_FADV_WILLNEED && prepare_read(*handle->file)) {
    const std::uint64_t begin = offset / kPageBytes;
    load_pages(get_now(), *handle->file, begin,
               std::min((offset + size_bytes + kPageBytes - 1) / kPageBytes,
                        begin + 1 + handle->file->device->get_max_readahead_pages()));
  }
  if (advice != POSIX_FADV_DONTNEED) return 0;
  std::erase_if(handle->file->groups, [&](const auto& entry) {
    return (entry.first + 1) * 64 * kPageBytes <= static_cast<std::uint64_t>(offset + size_bytes);
  });
  return 0;
}

}  // extern "C"
