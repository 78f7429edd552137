#include <fmt/format.h>
#include <geo_normalize.h>
#include <geotiffio.h>
#include <proj.h>
#include <xtiffio.h>

#include <cstring>
#include <regex>

#include "core/error.h"
#include "terrain/import/elevation_source.h"

namespace ridgeline {
namespace {

// Of one strip or tile.
constexpr std::uint64_t kMaxBlockBytes = 1 << 30;
constexpr double kMetersPerFoot = 0.3048;

template <auto Destroy>
struct Deleter {
  void operator()(auto* pointer) const { Destroy(pointer); }
};
template <typename T, auto Destroy>
using Handle = std::unique_ptr<T, Deleter<Destroy>>;

using SampleReader = double (*)(const std::uint8_t* block, std::size_t index);

template <typename T>
double read_sample(const std::uint8_t* block, std::size_t index) {
  T value;
  std::memcpy(&value, block + index * sizeof value, sizeof value);
  return value;
}

SampleReader find_sample_reader(std::uint16_t format, std::uint16_t bit_count) {
  if (format == SAMPLEFORMAT_IEEEFP && bit_count == 32) return read_sample<float>;
  if (format == SAMPLEFORMAT_IEEEFP && bit_count == 64) return read_sample<double>;
  if (format == SAMPLEFORMAT_INT && bit_count == 16) return read_sample<std::int16_t>;
  if (format == SAMPLEFORMAT_INT && bit_count == 32) return read_sample<std::int32_t>;
  if (format == SAMPLEFORMAT_UINT && bit_count == 16) return read_sample<std::uint16_t>;
  if (format == SAMPLEFORMAT_UINT && bit_count == 32) return read_sample<std::uint32_t>;
  return nullptr;
}

// NOLINTNEXTLINE(cert-dcl50-cpp, modernize-avoid-variadic-functions): libgeotiff's signature.
void ignore_message(GTIF* /*keys*/, int /*level*/, const char* /*format*/, ...) {}

class GeoTiffSource final : public ElevationSource {
 public:
  explicit GeoTiffSource(std::filesystem::path path) : path_(std::move(path)) {
    // libtiff would print a warning for each of GDAL's tags.
    TIFFSetWarningHandler(nullptr);
    TIFFSetErrorHandler(nullptr);
    proj_log_level(context_.get(), PJ_LOG_NONE);
    const Handle<TIFF, XTIFFClose> tiff = open_file();
    column_count = get_field<std::uint32_t>(tiff.get(), TIFFTAG_IMAGEWIDTH);
    row_count = get_field<std::uint32_t>(tiff.get(), TIFFTAG_IMAGELENGTH);
    read_sample_ = find_sample_reader(get_field<std::uint16_t>(tiff.get(), TIFFTAG_SAMPLEFORMAT),
                                      get_field<std::uint16_t>(tiff.get(), TIFFTAG_BITSPERSAMPLE));
    if (read_sample_ == nullptr || get_field<std::uint16_t>(tiff.get(), TIFFTAG_SAMPLESPERPIXEL) != 1)
      throw_error("expected elevations, in one band of 16, 32 or 64 bits; this may be a picture of the terrain");
    const Handle<GTIF, GTIFFree> keys(GTIFNewEx(tiff.get(), ignore_message, nullptr));
    if (!keys) throw_error("its GeoTIFF keys are damaged");
    GTIFAttachPROJContext(keys.get(), context_.get());
    read_georeference(keys.get());
    read_value_format(tiff.get(), keys.get());
  }

  [[nodiscard]] GeographicPosition get_position(GridPoint pixel) const override {
    const PJ_XY result = transform_point(PJ_INV, {origin_.x + pixel.column * column_step_.x + pixel.row * row_step_.x,
                                                  origin_.y + pixel.column * column_step_.y + pixel.row * row_step_.y});
    return {result.y, result.x};
  }

  [[nodiscard]] GridPoint find_pixel(GeographicPosition position) const override {
    PJ_XY point = transform_point(PJ_FWD, {position.longitude, position.latitude});
    const double center_x = origin_.x + column_count * column_step_.x / 2;
    if (is_geographic) point.x = center_x + std::remainder(point.x - center_x, 360);
    const PJ_XY offset{point.x - origin_.x, point.y - origin_.y};
    return {(offset.x * row_step_.y - offset.y * row_step_.x) / compute_determinant(),
            (offset.y * column_step_.x - offset.x * column_step_.y) / compute_determinant()};
  }

  std::vector<float> read_window(const RasterWindow& window) override {
    const Handle<TIFF, XTIFFClose> file = open_file();
    TIFF* tiff = file.get();
    const bool is_tiled = TIFFIsTiled(tiff) != 0;
    const std::size_t width = is_tiled ? get_field<std::uint32_t>(tiff, TIFFTAG_TILEWIDTH) : column_count;
    const std::size_t height = get_field<std::uint32_t>(tiff, is_tiled ? TIFFTAG_TILELENGTH : TIFFTAG_ROWSPERSTRIP);
    const std::uint64_t block_bytes = is_tiled ? TIFFTileSize64(tiff) : TIFFStripSize64(tiff);
    if (block_bytes == 0 || block_bytes > kMaxBlockBytes)
      throw_error(fmt::format("a strip or tile must have at most {} bytes; save it in tiles", kMaxBlockBytes));
    std::vector<std::uint8_t> block(block_bytes);
    std::vector<float> values(std::size_t{window.column_count} * window.row_count, std::nanf(""));
    // The first index of the window whose pixel lies in a later block.
    const auto find_block_end = [&](std::size_t index, std::size_t first, std::size_t size, std::size_t count) {
      const std::size_t end_pixel = ((first + index * window.stride) / size + 1) * size;
      return std::min((end_pixel - first + window.stride - 1) / window.stride, count);
    };
    for (std::size_t top = 0, bottom = 0; top < window.row_count; top = bottom) {
      bottom = find_block_end(top, window.first_row, height, window.row_count);
      for (std::size_t left = 0, right = 0; left < window.column_count; left = right) {
        right = find_block_end(left, window.first_column, width, window.column_count);
        const auto get_x = [&](std::size_t column) { return window.first_column + column * window.stride; };
        const auto get_y = [&](std::size_t row) { return window.first_row + row * window.stride; };
        if (!read_block(tiff, get_x(left), get_y(top), block)) continue;
        for (std::size_t row = top; row < bottom; ++row) {
          for (std::size_t column = left; column < right; ++column) {
            const double value = read_sample_(block.data(), get_y(row) % height * width + get_x(column) % width);
            if (value != no_data_ && std::abs(value) < 1e12)
              values[row * window.column_count + column] = static_cast<float>(value * scale_ + offset_);
          }
        }
      }
    }
    return values;
  }

 private:
  [[noreturn]] void throw_error(std::string_view message) const {
    throw ConfigError(fmt::format("{}: {}", path_.string(), message));
  }

  [[nodiscard]] Handle<TIFF, XTIFFClose> open_file() const {
    // "m" reads without a memory map.
    Handle<TIFF, XTIFFClose> tiff(XTIFFOpen(path_.c_str(), "rm"));
    if (!tiff) throw_error("the TIFF file is damaged or incomplete");
    return tiff;
  }

  template <typename T>
  static T get_field(TIFF* tiff, std::uint32_t tag) {
    T value{};
    TIFFGetFieldDefaulted(tiff, tag, &value);
    return value;
  }

  // libtiff reads a tag that it does not know with a count.
  static std::string get_text(TIFF* tiff, std::uint32_t tag) {
    const TIFFField* field = TIFFFindField(tiff, tag, TIFF_ASCII);
    std::uint32_t count = 0;
    const char* text = nullptr;
    if (field == nullptr) return "";
    if (TIFFFieldPassCount(field) == 0) return TIFFGetField(tiff, tag, &text) == 1 ? text : "";
    return TIFFGetField(tiff, tag, &count, &text) == 1 && text != nullptr ? std::string(text, count) : "";
  }

  // Returns false for a block that a sparse file omits.
  bool read_block(TIFF* tiff, std::uint32_t x, std::uint32_t y, std::vector<std::uint8_t>& block) const {
    const bool is_tiled = TIFFIsTiled(tiff) != 0;
    const std::uint32_t index = is_tiled ? TIFFComputeTile(tiff, x, y, 0, 0) : TIFFComputeStrip(tiff, y, 0);
    if (TIFFGetStrileByteCount(tiff, index) == 0) return false;
    if ((is_tiled ? TIFFReadEncodedTile : TIFFReadEncodedStrip)(tiff, index, block.data(), std::ssize(block)) < 0)
      throw_error("the TIFF file is damaged or incomplete, or has an unsupported compression");
    return true;
  }

  void read_georeference(GTIF* keys) {
    std::uint16_t raster_type = RasterPixelIsArea;
    GTIFKeyGetSHORT(keys, GTRasterTypeGeoKey, &raster_type, 0, 1);
    const double center = raster_type == RasterPixelIsPoint ? 0 : 0.5;
    const auto convert_pixel = [&](double column, double row) {
      PJ_XY point{column + center, row + center};
      if (GTIFImageToPCS(keys, &point.x, &point.y) == 0) throw_error("it has no position; save it as a GeoTIFF file");
      return point;
    };
    origin_ = convert_pixel(0, 0);
    const PJ_XY right = convert_pixel(column_count, 0);
    const PJ_XY bottom = convert_pixel(0, row_count);
    column_step_ = {(right.x - origin_.x) / column_count, (right.y - origin_.y) / column_count};
    row_step_ = {(bottom.x - origin_.x) / row_count, (bottom.y - origin_.y) / row_count};
    if (!std::isnormal(compute_determinant())) throw_error("its pixels have no size");

    GTIFDefn definition{};
    if (GTIFGetDefn(keys, &definition) == 0) throw_error("it names no coordinate reference system");
    is_geographic = definition.Model == ModelTypeGeographic;
    const int code = is_geographic ? definition.GCS : definition.PCS;
    if (code == GCS_WGS_84) return;
    const Handle<char, GTIFFreeMemory> parameters(GTIFGetProj4Defn(&definition));
    const std::string name = code != KvUserDefined ? fmt::format("EPSG:{}", code)
                                                   : fmt::format("{} +type=crs", parameters ? parameters.get() : "");
    const Handle<PJ, proj_destroy> transform(
        proj_create_crs_to_crs(context_.get(), "EPSG:4326", name.c_str(), nullptr));
    if (transform) transform_.reset(proj_normalize_for_visualization(context_.get(), transform.get()));
    if (!transform_) throw_error("its coordinate reference system is unknown; convert it to EPSG:4326");
  }

  void read_value_format(TIFF* tiff, GTIF* keys) {
    if (const std::string text = get_text(tiff, TIFFTAG_GDAL_NODATA); !text.empty())
      no_data_ = std::strtod(text.c_str(), nullptr);
    const std::string metadata = get_text(tiff, TIFFTAG_GDAL_METADATA);
    const auto find_item = [&](const char* role) {
      std::smatch match;
      return std::regex_search(metadata, match, std::regex(fmt::format(R"(role="{}">([^<]{{1,40}})<)", role)))
                 ? match.str(1)
                 : "";
    };
    if (const std::string text = find_item("scale"); !text.empty()) scale_ = std::strtod(text.c_str(), nullptr);
    offset_ = std::strtod(find_item("offset").c_str(), nullptr);
    std::uint16_t unit = Linear_Meter;
    GTIFKeyGetSHORT(keys, VerticalUnitsGeoKey, &unit, 0, 1);
    if (unit != Linear_Foot && unit != Linear_Foot_US_Survey &&
        !std::regex_search(find_item("unittype"), std::regex("ft|foot|feet")))
      return;
    scale_ *= kMetersPerFoot;
    offset_ *= kMetersPerFoot;
  }

  [[nodiscard]] double compute_determinant() const {
    return column_step_.x * row_step_.y - column_step_.y * row_step_.x;
  }

  [[nodiscard]] PJ_XY transform_point(PJ_DIRECTION direction, PJ_XY point) const {
    return transform_ ? proj_trans(transform_.get(), direction, proj_coord(point.x, point.y, 0, HUGE_VAL)).xy : point;
  }

  std::filesystem::path path_;
  Handle<PJ_CONTEXT, proj_context_destroy> context_{proj_context_create()};
  // From longitude and latitude on WGS 84 to the file's coordinates. Null if they are the same.
  Handle<PJ, proj_destroy> transform_;
  // The first pixel's center and the steps from it, in the file's coordinates.
  PJ_XY origin_{};
  PJ_XY column_step_{};
  PJ_XY row_step_{};
  SampleReader read_sample_ = nullptr;
  double no_data_ = std::nan("");
  // From a sample to meters.
  double scale_ = 1;
  double offset_ = 0;
};

}  // namespace

std::unique_ptr<ElevationSource> open_geotiff(const std::filesystem::path& path) {
  return std::make_unique<GeoTiffSource>(path);
}

}  // namespace ridgeline
