#include <archive.h>
#include <archive_entry.h>
#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <regex>

#include "core/error.h"
#include "terrain/import/elevation_source.h"

namespace ridgeline {
namespace {

// Of a tile with 1 arc second between its samples.
constexpr std::size_t kMaxTileBytes = std::size_t{2} * 3601 * 3601;

std::vector<std::uint8_t> read_tile(const std::filesystem::path& path) {
  const std::unique_ptr<struct archive, decltype(&archive_read_free)> reader(archive_read_new(), archive_read_free);
  const auto throw_error = [&] {
    const char* reason = archive_error_string(reader.get());
    throw ConfigError(fmt::format("{}: {}", path.string(), reason != nullptr ? reason : "it holds no .hgt file"));
  };
  archive_read_support_filter_gzip(reader.get());
  archive_read_support_format_zip(reader.get());
  archive_read_support_format_raw(reader.get());
  if (archive_read_open_filename(reader.get(), path.c_str(), 1 << 16) != ARCHIVE_OK) throw_error();
  for (archive_entry* entry = nullptr;;) {
    if (archive_read_next_header(reader.get(), &entry) != ARCHIVE_OK) throw_error();
    if (archive_format(reader.get()) == ARCHIVE_FORMAT_RAW) break;
    const std::string name = std::filesystem::path(archive_entry_pathname(entry)).filename();
    // macOS adds a hidden namesake.
    if (boost::iends_with(name, ".hgt") && !name.starts_with('.')) break;
  }
  std::vector<std::uint8_t> content(kMaxTileBytes + 1);
  const la_ssize_t size_bytes = archive_read_data(reader.get(), content.data(), content.size());
  if (size_bytes < 0) throw_error();
  content.resize(size_bytes);
  return content;
}

// A square of big-endian 16-bit samples, whose outer ones lie on whole degrees.
class SrtmSource final : public ElevationSource {
 public:
  SrtmSource(std::filesystem::path path, GeographicPosition south_west) : path_(std::move(path)) {
    const std::size_t size_bytes = read_tile(path_).size();
    column_count = row_count = size_bytes == kMaxTileBytes ? 3601 : 1201;
    const double step_deg = 1.0 / (row_count - 1);
    geometry_ = {{south_west.latitude + 1, south_west.longitude}, step_deg, step_deg, column_count, row_count};
    if (size_bytes != 2 * geometry_.count_cells()) {
      throw ConfigError(fmt::format("{}: an SRTM tile has 1201 or 3601 samples squared, of 2 bytes each; got {} bytes",
                                    path_.string(), size_bytes));
    }
  }

  [[nodiscard]] GeographicPosition get_position(GridPoint pixel) const override {
    return geometry_.get_position(pixel);
  }
  [[nodiscard]] GridPoint find_pixel(GeographicPosition position) const override {
    return geometry_.find_point(position);
  }

  // It reads the file again, so that a directory of tiles is never in memory at once.
  std::vector<float> read_window(const RasterWindow& window) override {
    const std::vector<std::uint8_t> content = read_tile(path_);
    std::vector<float> values;
    for (std::size_t row = 0; row < window.row_count; ++row) {
      for (std::size_t column = 0; column < window.column_count; ++column) {
        const std::size_t index =
            (window.first_row + row * window.stride) * column_count + window.first_column + column * window.stride;
        values.push_back(static_cast<std::int16_t>(content.at(2 * index) << 8 | content.at(2 * index + 1)));
      }
    }
    return values;
  }

 private:
  std::filesystem::path path_;
  GridGeometry geometry_;
};

}  // namespace

std::unique_ptr<ElevationSource> open_srtm_tile(const std::filesystem::path& path) {
  static const std::regex kCorner(R"(([NS])(\d\d)_?([EW])(\d\d\d))", std::regex::icase);
  const std::string name = path.filename();
  std::smatch match;
  if (!std::regex_search(name, match, kCorner)) return nullptr;
  const auto get_degrees = [&](int index, const char* negative_letter) {
    return (boost::iequals(match.str(index), negative_letter) ? -1.0 : 1.0) * std::stoi(match[index + 1]);
  };
  return std::make_unique<SrtmSource>(path, GeographicPosition{get_degrees(1, "S"), get_degrees(3, "W")});
}

}  // namespace ridgeline
