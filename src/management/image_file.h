#pragma once

#include <set>

#include "core/file_system.h"
#include "management/release_image.h"

namespace ridgeline {

// The verified chunks of one release on a node's disk. Every method blocks, and throws std::system_error on an I/O
// error.
class ImageFile {
 public:
  // Keeps the authentic chunks that an earlier boot has written.
  ImageFile(FileSystem& file_system, ReleaseManifest manifest);

  [[nodiscard]] const ReleaseManifest& get_manifest() const { return manifest_; }
  [[nodiscard]] std::uint32_t get_chunk_count() const { return chunk_count_; }
  [[nodiscard]] bool is_complete() const { return chunk_count_ == manifest_.count_chunks(); }
  // Requires index < get_chunk_count().
  [[nodiscard]] SharedBytes read_chunk(std::uint32_t index) const;
  // Returns false if `chunk` is not the authentic next one.
  bool append_chunk(Bytes chunk);
  // Makes the chunks durable.
  void sync();

 private:
  FileSystem& file_system_;
  ReleaseManifest manifest_;
  std::unique_ptr<File> file_;
  std::uint32_t chunk_count_ = 0;
  Bytes next_chunk_hash_;
};

// Empty if the image is missing, damaged or unreadable, or has no program for `target`.
std::optional<Bytes> load_program(FileSystem& file_system, const ReleaseManifest& manifest, ProgramTarget target);
void remove_other_images(FileSystem& file_system, const std::set<std::uint64_t>& kept_serials);

}  // namespace ridgeline
