// A release is a signed manifest and an image. The image is the programs' bytes in chunks, each of which starts with
// the hash of the next one. So a node verifies each chunk on arrival, and can pass it on at once.
#pragma once

#include <optional>
#include <string>

#include "core/ids.h"
#include "management/signing.h"

namespace ridgeline {

// Beside a gateway's node.toml. It has a release or a cancellation, and is empty or missing before the first.
inline constexpr const char* kReleaseFileName = "release.bin";

// A piece is what one packet carries.
inline constexpr std::size_t kPieceBytes = 1280;
inline constexpr std::size_t kChunkPieceCount = 64;
inline constexpr std::size_t kChunkBytes = kChunkPieceCount * kPieceBytes;
// Of all programs together. Every node stores two images.
inline constexpr std::size_t kMaxProgramBytes = std::size_t{128} << 20;
inline constexpr std::size_t kMaxProgramCount = 16;

struct ProgramTarget {
  Role role = Role::kRelay;
  // ELF's e_machine.
  std::uint16_t machine = 0;
  auto operator<=>(const ProgramTarget&) const = default;
};

struct ProgramEntry {
  ProgramTarget target;
  // Within the image's bytes without its hashes.
  std::uint32_t offset = 0;
  std::uint32_t size_bytes = 0;
};

struct ReleaseManifest {
  // Above 0. A node refuses a lower one than it has tried.
  std::uint64_t serial = 0;
  std::uint32_t image_bytes = 0;
  Bytes first_chunk_hash;
  std::vector<ProgramEntry> programs;

  [[nodiscard]] std::uint32_t count_chunks() const { return (image_bytes + kChunkBytes - 1) / kChunkBytes; }
  // Requires index < count_chunks().
  [[nodiscard]] std::size_t get_chunk_bytes(std::uint32_t index) const {
    return std::min(kChunkBytes, image_bytes - index * kChunkBytes);
  }
  [[nodiscard]] const ProgramEntry* find_program(ProgramTarget target) const;
};

struct Release {
  SignedBytes signed_manifest;
  ReleaseManifest manifest;
  SharedBytes image;
};

// Requires that `programs` lie within `content`, which has 1 to kMaxProgramBytes bytes.
Release make_release(const Signer& signer, std::uint64_t serial, std::vector<ProgramEntry> programs, ByteView content);
// Does not verify the signature.
std::optional<ReleaseManifest> parse_manifest(ByteView content);

// How many of the first bytes of `image` are complete and authentic chunks.
std::size_t count_verified_bytes(const ReleaseManifest& manifest, ByteView image);
// Empty unless `image` is complete and authentic, and has a program for `target`.
std::optional<Bytes> extract_program(const ReleaseManifest& manifest, ByteView image, ProgramTarget target);

Bytes encode_release(const Release& release);
// Empty if the image does not match the manifest. Does not verify the signature.
std::optional<Release> parse_release(ByteView bytes);

// A cancellation takes the next serial of the releases, so it outranks the release at a gateway that has missed it.
Bytes encode_cancellation(std::uint64_t serial);
std::optional<std::uint64_t> parse_cancellation(ByteView bytes);

}  // namespace ridgeline
