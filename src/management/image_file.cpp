#include "management/image_file.h"

#include <algorithm>
#include <system_error>

namespace ridgeline {
namespace {

constexpr std::string_view kImagePrefix = "image-";

std::string make_image_name(std::uint64_t serial) { return std::string(kImagePrefix) + std::to_string(serial); }

SharedBytes read_image(File& file, const ReleaseManifest& manifest) {
  return file.read(0, std::min<std::uint64_t>(file.get_size(), manifest.image_bytes));
}

}  // namespace

ImageFile::ImageFile(FileSystem& file_system, ReleaseManifest manifest)
    : file_system_(file_system), manifest_(std::move(manifest)), next_chunk_hash_(manifest_.first_chunk_hash) {
  const std::string name = make_image_name(manifest_.serial);
  file_ = file_system.open_file(name);
  const SharedBytes content = read_image(*file_, manifest_);
  const SharedBytes verified = content.slice(0, count_verified_bytes(manifest_, content.view()));
  if (verified.size() < file_->get_size()) {
    // A file cannot be truncated.
    file_.reset();
    file_system.remove_file(name);
    file_ = file_system.open_file(name);
    file_->append({&verified, 1});
  }
  chunk_count_ = (verified.size() + kChunkBytes - 1) / kChunkBytes;
  if (chunk_count_ > 0)
    std::ranges::copy(verified.view().subspan((chunk_count_ - 1) * kChunkBytes, kHashBytes), next_chunk_hash_.begin());
}

SharedBytes ImageFile::read_chunk(std::uint32_t index) const {
  return file_->read(std::uint64_t{index} * kChunkBytes, manifest_.get_chunk_bytes(index));
}

bool ImageFile::append_chunk(Bytes chunk) {
  if (is_complete() || chunk.size() != manifest_.get_chunk_bytes(chunk_count_) ||
      compute_hash(chunk) != next_chunk_hash_) {
    return false;
  }
  const SharedBytes piece(std::move(chunk));
  file_->append({&piece, 1});
  std::ranges::copy(piece.view().first(kHashBytes), next_chunk_hash_.begin());
  ++chunk_count_;
  return true;
}

void ImageFile::sync() {
  file_->sync();
  file_system_.sync_directory();
}

std::optional<Bytes> load_program(FileSystem& file_system, const ReleaseManifest& manifest, ProgramTarget target) try {
  return extract_program(
      manifest, read_image(*file_system.open_existing_file(make_image_name(manifest.serial)), manifest).view(), target);
} catch (const std::system_error&) {
  return std::nullopt;
}

void remove_other_images(FileSystem& file_system, const std::set<std::uint64_t>& kept_serials) {
  for (const std::string& name : file_system.list_files()) {
    const auto has_name = [&](std::uint64_t serial) { return name == make_image_name(serial); };
    if (name.starts_with(kImagePrefix) && std::ranges::none_of(kept_serials, has_name)) file_system.remove_file(name);
  }
}

}  // namespace ridgeline
