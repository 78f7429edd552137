// The layout of a 30-day archive whose chunk files are empty on disk. disk_model_shim synthesizes their content.
#pragma once

#include <array>
#include <cstdint>

namespace virtual_footage {

inline constexpr std::uint32_t kCameraCount = 400;
inline constexpr std::int64_t kBlockUs = 500'000;
inline constexpr std::uint32_t kFramesPerBlock = 15;
inline constexpr std::uint32_t kBlocksPerGop = 4;
// A 4 GiB segment holds 56 s of 400 cameras at 1.5 Mbit/s.
inline constexpr std::uint32_t kBlocksPerRecord = 112;
inline constexpr std::int64_t kFileUs = kBlocksPerRecord * kBlockUs;
inline constexpr std::int64_t kStartUtcUs = 1'790'000'000'000'000;
inline constexpr std::uint64_t kDirectoryBytes = 8 + kBlocksPerRecord * 66 + 8;

// With footage disks, the cameras of a segment are divided among several files, which have consecutive numbers.
inline constexpr std::uint32_t kFootageDiskCount = 12;
inline constexpr std::uint32_t kStripeCount = 4;

struct VirtualFile {
  std::int64_t segment_index = 0;
  std::uint32_t stripe = 0;
  // 1 or kStripeCount.
  std::uint32_t stripe_count = 1;

  [[nodiscard]] constexpr std::int64_t get_number() const { return (segment_index + 1) * kFileUs + stripe; }
  [[nodiscard]] constexpr std::uint32_t get_record_count() const { return kCameraCount / stripe_count; }
  [[nodiscard]] constexpr std::uint32_t get_camera(std::uint64_t record_index) const {
    return static_cast<std::uint32_t>(record_index * stripe_count + (stripe + segment_index) % stripe_count);
  }
};

// Starts the GOP file, and is followed by the media of each block. Every GOP of every camera has that media.
using BlockSizes = std::array<std::uint32_t, kBlocksPerGop>;

constexpr std::uint64_t compute_record_bytes(std::uint64_t gop_bytes) {
  return kDirectoryBytes + kBlocksPerRecord / kBlocksPerGop * gop_bytes;
}

}  // namespace virtual_footage
