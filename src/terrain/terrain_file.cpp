#include "terrain/terrain_file.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <bit>
#include <cstring>
#include <fstream>

#include "core/error.h"

namespace ridgeline {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::array<char, 4> kMagic{'R', 'L', 'T', 'R'};
constexpr std::uint32_t kFileVersion = 1;
constexpr std::uintmax_t kMaxFileBytes = 3 * kMaxGridCellCount;

struct FileHeader {
  std::array<char, 4> magic = kMagic;
  std::uint32_t version = kFileVersion;
  // Of the rest of the file.
  std::uint64_t checksum = 0;
  GridGeometry geometry;
  std::uint64_t mount_count = 0;
};
struct MountRecord {
  std::uint32_t camera = 0;
  CameraMount mount;
};
static_assert(sizeof(FileHeader) == 64 && sizeof(MountRecord) == 12);

std::uint64_t compute_checksum(std::string_view content) {
  content.remove_prefix(offsetof(FileHeader, geometry));
  return XXH3_64bits(content.data(), content.size());
}

// Empty if the file cannot be read. It is larger than read_text_file() allows.
std::string read_content(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::error_code error;
  const std::uintmax_t size_bytes = std::filesystem::file_size(path, error);
  std::string content(error || size_bytes > kMaxFileBytes ? 0 : size_bytes, '\0');
  if (!file.read(content.data(), std::ssize(content))) content.clear();
  return content;
}

}  // namespace

std::string encode_terrain_file(const ElevationGrid& grid, const std::map<CameraId, CameraMount>& mounts) {
  FileHeader header{.geometry = grid.geometry, .mount_count = mounts.size()};
  std::string content(reinterpret_cast<const char*>(&header), sizeof header);
  for (const auto& [camera, mount] : mounts) {
    const MountRecord record{camera, mount};
    content.append(reinterpret_cast<const char*>(&record), sizeof record);
  }
  content.append(reinterpret_cast<const char*>(grid.cells.data()), grid.cells.size() * sizeof(std::int16_t));
  header.checksum = compute_checksum(content);
  std::memcpy(content.data(), &header, sizeof header);
  return content;
}

TerrainFile read_terrain_file(const std::filesystem::path& path) {
  const std::string content = read_content(path);
  FileHeader header{.magic = {}};
  if (content.size() >= sizeof header) std::memcpy(&header, content.data(), sizeof header);
  if (header.magic != kMagic)
    throw ConfigError(path.string() + " is unreadable, or not a terrain file of `ridgeline provision`");
  if (header.version != kFileVersion) {
    throw ConfigError(
        fmt::format("{} has version {}, but this program reads {}", path.string(), header.version, kFileVersion));
  }
  const std::size_t cell_count = header.geometry.count_cells();
  const std::size_t cell_offset = sizeof header + header.mount_count * sizeof(MountRecord);
  if (cell_count == 0 || std::max<std::uint64_t>(cell_count, header.mount_count) > kMaxGridCellCount ||
      content.size() != cell_offset + cell_count * sizeof(std::int16_t) ||
      header.checksum != compute_checksum(content)) {
    throw ConfigError(path.string() + " is damaged or incomplete");
  }
  TerrainFile file{.grid = {header.geometry, std::vector<std::int16_t>(cell_count)}, .checksum = header.checksum};
  for (std::size_t offset = sizeof header; offset < cell_offset; offset += sizeof(MountRecord)) {
    MountRecord record;
    std::memcpy(&record, content.data() + offset, sizeof record);
    file.mounts[record.camera] = record.mount;
  }
  std::memcpy(file.grid.cells.data(), content.data() + cell_offset, content.size() - cell_offset);
  return file;
}

bool has_content(const std::filesystem::path& path, std::string_view content) { return read_content(path) == content; }

}  // namespace ridgeline
