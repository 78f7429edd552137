// The timing of an array of 7,200 rpm disks with striping and parity updates, of one such disk, and of an SSD. Each
// device has one FIFO queue.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdlib>
#include <vector>

namespace disk_model {

// Keep in the order of FIELDS in disk_cluster.py. The first five are inputs.
enum Field : std::uint8_t {
  kIsDelayEnabled,
  kHasWriteCache,
  kParityDiskCount,
  kIsIndexCached,
  kCacheGeneration,
  kSegmentReadBytes,
  kChunkReadBytes,
  kIndexReadBytes,
  kSegmentWriteBytes,
  kChunkWriteBytes,
  kIndexWriteBytes,
  kSegmentSyncCount,
  kChunkSyncCount,
  kIndexSyncCount,
  kDeviceReadBytes,
  kDeviceWriteBytes,
  kSeekCount,
  kDiskBusySeconds,
  kSsdBusySeconds,
  kMainReadSeconds,
  kMainWriteSeconds,
  kMainIndexSeconds,
  kFieldCount
};

constexpr std::uint64_t kPageBytes = 4096;
constexpr std::uint64_t kStripeUnitBytes = 512 << 10;
constexpr std::uint64_t kArrayDataDiskCount = 10;
constexpr std::uint64_t kDefaultReadaheadPages = 32;
constexpr double kDiskBytesPerSecond = 200e6;
// Positioning times, including rotation: across the disk, within kNearBytes, and within a sorted batch of writes.
constexpr double kFarSeekSeconds = 0.008;
constexpr double kNearSeekSeconds = 0.005;
constexpr double kBatchSeekSeconds = 0.002;
constexpr std::uint64_t kNearBytes = std::uint64_t{1} << 30;
constexpr double kRotationSeconds = 60.0 / 7200;
constexpr double kCacheLatencySeconds = 0.0002;
constexpr double kCacheBytesPerSecond = 2e9;
// The controller's or the disks' cache serves a direct write for this long.
constexpr double kDeviceCacheSeconds = 10;
constexpr std::uint64_t kJournalBytes = std::uint64_t{20} << 30;

inline double* get_fields() {
  static double* const fields = [] {
    const int descriptor = static_cast<int>(::syscall(SYS_openat, AT_FDCWD, std::getenv("SHIM_CONTROL_FILE"), O_RDWR));
    return static_cast<double*>(
        ::mmap(nullptr, kFieldCount * sizeof(double), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0));
  }();
  return fields;
}

// Each method queues an operation, and returns its completion time.
class Device {
 public:
  virtual ~Device() = default;
  virtual double read_range(double now, std::uint64_t address, std::uint64_t size_bytes) = 0;
  virtual double write_range(double now, std::uint64_t address, std::uint64_t size_bytes, bool is_batched) = 0;
  virtual double flush_writes(double now) = 0;
  [[nodiscard]] virtual std::uint64_t get_max_readahead_pages() const = 0;
};

// With one data disk, it is a plain disk, which has neither parity nor a controller's cache.
class DiskArray final : public Device {
 public:
  explicit DiskArray(std::uint64_t data_disk_count) : data_disk_count_(data_disk_count) {}

  // Linux's md driver reads two stripes ahead.
  [[nodiscard]] std::uint64_t get_max_readahead_pages() const override {
    return data_disk_count_ == 1 ? kDefaultReadaheadPages : 2 * stripe_bytes_ / kPageBytes;
  }

  double read_range(double now, std::uint64_t address, std::uint64_t size_bytes) override {
    get_fields()[kDeviceReadBytes] += size_bytes;
    double end_time = now;
    for (const std::uint64_t end = address + size_bytes; address < end;) {
      const std::uint64_t piece_bytes = std::min(end - address, kStripeUnitBytes - address % kStripeUnitBytes);
      const std::uint64_t stripe = address / stripe_bytes_;
      end_time = std::max(end_time, access_disk(now, find_disk(stripe, address % stripe_bytes_ / kStripeUnitBytes),
                                                stripe * kStripeUnitBytes + address % kStripeUnitBytes, piece_bytes));
      address += piece_bytes;
    }
    return end_time;
  }

  // A disk acknowledges a write from its volatile cache, so only the reads of a parity update delay the caller.
  double write_range(double now, std::uint64_t address, std::uint64_t size_bytes, bool is_batched) override {
    if (has_write_cache()) return write_to_cache(now, size_bytes);
    double end_time = now;
    for (const std::uint64_t end = address + size_bytes; address < end;) {
      const std::uint64_t piece_bytes = std::min(end - address, stripe_bytes_ - address % stripe_bytes_);
      end_time = std::max(end_time, write_stripe(now, address, piece_bytes, is_batched));
      address += piece_bytes;
    }
    return end_time;
  }

  // Waits for all written data, and then commits the file system's journal.
  double flush_writes(double now) override {
    if (has_write_cache()) return now + kCacheLatencySeconds;
    journal_address_ = (journal_address_ + 2 * kPageBytes) % kJournalBytes;
    write_range(std::max(now, write_end_time_), journal_address_, 2 * kPageBytes, false);
    return write_end_time_;
  }

 private:
  struct Disk {
    double idle_time = 0;
    std::uint64_t head_offset = 0;
  };

  [[nodiscard]] std::uint64_t count_disks() const {
    return data_disk_count_ == 1 ? 1 : data_disk_count_ + static_cast<std::uint64_t>(get_fields()[kParityDiskCount]);
  }
  [[nodiscard]] bool has_write_cache() const { return data_disk_count_ > 1 && get_fields()[kHasWriteCache] != 0; }
  Disk& find_disk(std::uint64_t stripe, std::uint64_t unit) {
    return disks_[(unit + count_disks() - stripe % count_disks()) % count_disks()];
  }

  static double access_disk(double now, Disk& disk, std::uint64_t offset, std::uint64_t size_bytes,
                            double seek_s = -1) {
    const std::uint64_t distance = std::max(offset, disk.head_offset) - std::min(offset, disk.head_offset);
    if (seek_s < 0 && offset >= disk.head_offset && distance <= 2 * kStripeUnitBytes) {
      seek_s = distance / kDiskBytesPerSecond;
    } else {
      if (seek_s < 0) seek_s = distance < kNearBytes ? kNearSeekSeconds : kFarSeekSeconds;
      ++get_fields()[kSeekCount];
    }
    const double service_s = seek_s + size_bytes / kDiskBytesPerSecond;
    get_fields()[kDiskBusySeconds] += service_s;
    disk.head_offset = offset + size_bytes;
    return disk.idle_time = std::max(now, disk.idle_time) + service_s;
  }

  // An ideal battery-backed cache, which writes only whole stripes, two at a time.
  double write_to_cache(double now, std::uint64_t size_bytes) {
    for (cached_bytes_ += size_bytes; cached_bytes_ >= 2 * stripe_bytes_; cached_bytes_ -= 2 * stripe_bytes_) {
      for (std::uint64_t index = 0; index < count_disks(); ++index) {
        access_disk(now, disks_[index], 0, 2 * kStripeUnitBytes, kFarSeekSeconds);
        get_fields()[kDeviceWriteBytes] += 2 * kStripeUnitBytes;
      }
    }
    return now + kCacheLatencySeconds + size_bytes / kCacheBytesPerSecond;
  }

  double write_stripe(double now, std::uint64_t address, std::uint64_t size_bytes, bool is_batched) {
    struct Piece {
      Disk* disk;
      std::uint64_t offset;
      std::uint64_t size_bytes;
    };
    const std::uint64_t stripe = address / stripe_bytes_;
    std::vector<Piece> pieces;
    for (std::uint64_t position = address; position < address + size_bytes; position += pieces.back().size_bytes) {
      pieces.push_back({&find_disk(stripe, position % stripe_bytes_ / kStripeUnitBytes),
                        stripe * kStripeUnitBytes + position % kStripeUnitBytes,
                        std::min(address + size_bytes - position, kStripeUnitBytes - position % kStripeUnitBytes)});
    }
    const std::uint64_t parity_offset = pieces.size() == 1 ? pieces[0].offset : stripe * kStripeUnitBytes;
    for (std::uint64_t unit = data_disk_count_; unit < count_disks(); ++unit) {
      pieces.push_back({&find_disk(stripe, unit), parity_offset, std::min(size_bytes, kStripeUnitBytes)});
    }
    const bool needs_read = count_disks() > data_disk_count_ && size_bytes < stripe_bytes_;
    double ready_time = now;
    for (const Piece& piece : pieces) {
      double seek_s = is_batched ? kBatchSeekSeconds : -1;
      if (needs_read) {
        ready_time = std::max(ready_time, access_disk(now, *piece.disk, piece.offset, piece.size_bytes, seek_s));
        get_fields()[kDeviceReadBytes] += piece.size_bytes;
        if (!is_batched) seek_s = kRotationSeconds - piece.size_bytes / kDiskBytesPerSecond;
      }
      write_end_time_ =
          std::max(write_end_time_, access_disk(now, *piece.disk, piece.offset, piece.size_bytes, seek_s));
      get_fields()[kDeviceWriteBytes] += piece.size_bytes;
    }
    return ready_time;
  }

  std::uint64_t data_disk_count_;
  std::uint64_t stripe_bytes_ = data_disk_count_ * kStripeUnitBytes;
  std::array<Disk, kArrayDataDiskCount + 2> disks_;
  double write_end_time_ = 0;
  std::uint64_t cached_bytes_ = 0;
  std::uint64_t journal_address_ = 0;
};

// 0.1 ms a request and 500 MB/s, with no parallelism. A sync is two more requests.
class SolidStateDisk final : public Device {
 public:
  double read_range(double now, std::uint64_t /*address*/, std::uint64_t size_bytes) override {
    return serve_request(now, size_bytes);
  }
  double write_range(double now, std::uint64_t /*address*/, std::uint64_t size_bytes, bool /*is_batched*/) override {
    return serve_request(now, size_bytes);
  }
  double flush_writes(double now) override { return serve_request(serve_request(now, 2 * kPageBytes), 0); }
  [[nodiscard]] std::uint64_t get_max_readahead_pages() const override { return kDefaultReadaheadPages; }

 private:
  double serve_request(double now, std::uint64_t size_bytes) {
    const double service_s = 0.0001 + static_cast<double>(size_bytes) / 500e6;
    get_fields()[kSsdBusySeconds] += service_s;
    return idle_time_ = std::max(now, idle_time_) + service_s;
  }

  double idle_time_ = 0;
};

}  // namespace disk_model
