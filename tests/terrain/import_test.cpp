#include <fmt/format.h>
#include <geotiffio.h>
#include <gmock/gmock.h>
#include <xtiffio.h>

#include <GeographicLib/UTMUPS.hpp>
#include <cstring>

#include "core/error.h"
#include "runtime/text_file.h"
#include "support/temporary_directory.h"
#include "terrain/import/terrain_import.h"
#include "terrain/terrain_file.h"
#include "terrain/test_terrain.h"

namespace ridgeline {
namespace {

namespace fs = std::filesystem;

struct TiffFormat {
  std::string name;
  bool is_float = false;
  bool is_tiled = false;
  bool is_pixel_a_point = false;
  bool is_utm = false;
  bool has_feet = false;
  double pixel_m = 30;
  std::uint16_t band_count = 1;
  bool has_position = true;
  // Of the file's center.
  double east_m = 0;
};

std::ostream& operator<<(std::ostream& stream, const TiffFormat& format) { return stream << format.name; }

class TerrainImport : public testing::Test {
 protected:
  // 3.6 km square. Where `landscape` is NaN, the file has its marker for no data.
  fs::path write_tiff(const TiffFormat& format, const Landscape& landscape = compute_hills) {
    const fs::path path = directory.get_path() / (format.name + ".tif");
    const auto size = static_cast<std::uint32_t>(3600 / format.pixel_m);
    const GeographicPosition center = make_position(format.east_m);
    int zone = 0;
    bool is_north = true;
    Position corner{center.longitude, center.latitude};
    std::array steps{format.pixel_m / kMetersPerLongitudeDegree, format.pixel_m / kMetersPerLatitudeDegree, 0.0};
    if (format.is_utm) {
      GeographicLib::UTMUPS::Forward(center.latitude, center.longitude, zone, is_north, corner.x_m, corner.y_m);
      steps = {format.pixel_m, format.pixel_m, 0};
    }
    corner = {corner.x_m - steps[0] * size / 2, corner.y_m + steps[1] * size / 2};
    const auto get_value = [&](std::uint32_t column, std::uint32_t row) {
      const double offset = format.is_pixel_a_point ? 0 : 0.5;
      GeographicPosition position{corner.y_m - (row + offset) * steps[1], corner.x_m + (column + offset) * steps[0]};
      if (format.is_utm)
        GeographicLib::UTMUPS::Reverse(zone, true, position.longitude, position.latitude, position.latitude,
                                       position.longitude);
      const double value = sample_landscape(landscape, position) / (format.has_feet ? 0.3048 : 1);
      return std::isnan(value) ? -99 : value;
    };

    TIFF* tiff = XTIFFOpen(path.c_str(), format.is_float ? "wb8" : "w");
    constexpr std::uint32_t kBlockSize = 32;
    const std::uint32_t block_width = format.is_tiled ? kBlockSize : size;
    const std::size_t sample_bytes = format.is_float ? 4 : 2;
    TIFFSetField(tiff, TIFFTAG_IMAGEWIDTH, size);
    TIFFSetField(tiff, TIFFTAG_IMAGELENGTH, size);
    TIFFSetField(tiff, TIFFTAG_SAMPLESPERPIXEL, format.band_count);
    TIFFSetField(tiff, TIFFTAG_PLANARCONFIG, PLANARCONFIG_CONTIG);
    TIFFSetField(tiff, TIFFTAG_BITSPERSAMPLE, static_cast<int>(8 * sample_bytes));
    TIFFSetField(tiff, TIFFTAG_SAMPLEFORMAT, format.is_float ? SAMPLEFORMAT_IEEEFP : SAMPLEFORMAT_INT);
    TIFFSetField(tiff, TIFFTAG_COMPRESSION, format.is_tiled ? COMPRESSION_ADOBE_DEFLATE : COMPRESSION_NONE);
    TIFFSetField(tiff, format.is_tiled ? TIFFTAG_TILELENGTH : TIFFTAG_ROWSPERSTRIP, kBlockSize);
    if (format.is_tiled) TIFFSetField(tiff, TIFFTAG_TILEWIDTH, kBlockSize);
    std::string tag_name = "GDAL_NODATA";
    const TIFFFieldInfo no_data{TIFFTAG_GDAL_NODATA, -1, -1, TIFF_ASCII, FIELD_CUSTOM, 1, 0, tag_name.data()};
    TIFFMergeFieldInfo(tiff, &no_data, 1);
    TIFFSetField(tiff, TIFFTAG_GDAL_NODATA, "-99");
    if (format.has_position) {
      std::array tie_point{0.0, 0.0, 0.0, corner.x_m, corner.y_m, 0.0};
      TIFFSetField(tiff, TIFFTAG_GEOTIEPOINTS, 6, tie_point.data());
      TIFFSetField(tiff, TIFFTAG_GEOPIXELSCALE, 3, steps.data());
      GTIF* keys = GTIFNew(tiff);
      GTIFKeySet(keys, GTModelTypeGeoKey, TYPE_SHORT, 1, format.is_utm ? ModelTypeProjected : ModelTypeGeographic);
      GTIFKeySet(keys, GTRasterTypeGeoKey, TYPE_SHORT, 1,
                 format.is_pixel_a_point ? RasterPixelIsPoint : RasterPixelIsArea);
      GTIFKeySet(keys, format.is_utm ? ProjectedCSTypeGeoKey : GeographicTypeGeoKey, TYPE_SHORT, 1,
                 format.is_utm ? 32'600 + zone : 4326);
      if (format.has_feet) GTIFKeySet(keys, VerticalUnitsGeoKey, TYPE_SHORT, 1, Linear_Foot);
      GTIFWriteKeys(keys);
      GTIFFree(keys);
    }
    std::uint32_t block_index = 0;
    for (std::uint32_t top = 0; top < size; top += kBlockSize) {
      for (std::uint32_t left = 0; left < size; left += block_width) {
        const std::size_t sample_count =
            std::size_t{block_width} * (format.is_tiled ? kBlockSize : std::min(kBlockSize, size - top));
        std::vector<std::uint8_t> block(sample_count * sample_bytes * format.band_count);
        for (std::uint32_t index = 0; index < sample_count; ++index) {
          const auto value = static_cast<float>(get_value(left + index % block_width, top + index / block_width));
          const auto integer = static_cast<std::int16_t>(std::lround(value));
          std::memcpy(&block[index * sample_bytes], format.is_float ? static_cast<const void*>(&value) : &integer,
                      sample_bytes);
        }
        (format.is_tiled ? TIFFWriteEncodedTile : TIFFWriteEncodedStrip)(tiff, block_index++, block.data(),
                                                                         std::ssize(block));
      }
    }
    XTIFFClose(tiff);
    return path;
  }

  // The sample in each row and column has the elevation row + 2 * column.
  fs::path write_srtm_tile(const std::string& name) {
    std::string content;
    for (int index = 0; index < 1201 * 1201; ++index) {
      const int elevation_m = index / 1201 + 2 * (index % 1201);
      content += {static_cast<char>(elevation_m >> 8), static_cast<char>(elevation_m)};
    }
    write_text_file(directory.get_path() / name, content);
    return directory.get_path() / name;
  }

  static ElevationGrid import_files(const std::vector<fs::path>& paths, GeographicPosition site = kOrigin) {
    return import_terrain(paths, std::array{site}, 5000);
  }
  static auto is_refused(const char* text) { return testing::ThrowsMessage<ConfigError>(testing::HasSubstr(text)); }

  // The slopes reach 50%, so a shift by half a pixel errs by 7 m.
  static void expect_hills(const ElevationGrid& grid, int max_east_m = 1500) {
    for (int east_m = -1500; east_m <= max_east_m; east_m += 37) {
      const double north_m = 1400 * std::sin(east_m);
      ASSERT_NEAR(grid.find_elevation_m(make_position(east_m, north_m)), compute_hills(east_m, north_m), 1.5) << east_m;
    }
  }

  TemporaryDirectory directory;
};

class GeoTiffFormat : public TerrainImport, public testing::WithParamInterface<TiffFormat> {};

INSTANTIATE_TEST_SUITE_P(
    Terrain, GeoTiffFormat,
    testing::Values(TiffFormat{.name = "strips"}, TiffFormat{.name = "float_tiles", .is_float = true, .is_tiled = true},
                    TiffFormat{.name = "points", .is_pixel_a_point = true}, TiffFormat{.name = "utm", .is_utm = true},
                    TiffFormat{.name = "feet", .has_feet = true},
                    TiffFormat{.name = "lidar", .is_float = true, .is_tiled = true, .is_utm = true, .pixel_m = 4}),
    testing::PrintToStringParamName());

TEST_P(GeoTiffFormat, GivesTheSameElevations) { expect_hills(import_files({write_tiff(GetParam())})); }

TEST_F(TerrainImport, JoinsTheFilesOfADirectoryWithoutASeamAndPrefersTheFinest) {
  write_tiff({.name = "a_coarse", .pixel_m = 90}, make_ridge(0, 0));
  write_tiff({.name = "west"});
  write_tiff({.name = "east", .east_m = 3600});
  write_text_file(directory.get_path() / "README.txt", "");
  expect_hills(import_files({directory.get_path()}), 4500);
}

TEST_F(TerrainImport, FillsSmallVoidsOnly) {
  for (const double radius_m : {50, 500}) {
    const auto landscape = [&](double east_m, double north_m) {
      return std::hypot(east_m, north_m) < radius_m ? std::nan("") : 700;
    };
    EXPECT_THAT(import_files({write_tiff({.name = "void"}, landscape)}).find_elevation_m(kOrigin),
                testing::NanSensitiveDoubleEq(radius_m < 100 ? 700 : std::nan("")));
  }
}

TEST_F(TerrainImport, ReadsSrtmTilesInEachHemisphereAndCompression) {
  const auto find_elevation_m = [](const fs::path& path, GeographicPosition position) {
    return import_files({path}, position).find_elevation_m(position);
  };
  EXPECT_NEAR(find_elevation_m(write_srtm_tile("s38e145.hgt"), {-37.25, 145.5}), 300 + 2 * 600, 0.01);
  const fs::path path = write_srtm_tile("N44W122.hgt");
  const std::string command =
      fmt::format("cd '{}' && gzip -k N44W122.hgt && cmake -E tar cf N44W122.SRTMGL3.hgt.zip --format=zip N44W122.hgt",
                  directory.get_path().string());
  ASSERT_EQ(std::system(command.c_str()), 0);
  for (const char* name : {"N44W122.hgt", "N44W122.hgt.gz", "N44W122.SRTMGL3.hgt.zip"})
    EXPECT_NEAR(find_elevation_m(path.parent_path() / name, {44.5, -121.9}), 600 + 2 * 120, 0.01) << name;
}

TEST_F(TerrainImport, CrossesTheAntimeridian) {
  const ElevationGrid grid =
      import_files({write_srtm_tile("S17E179.hgt"), write_srtm_tile("S17W180.hgt")}, {-16.5, 179.99});
  EXPECT_NEAR(grid.find_elevation_m({-16.5, 179.99}), 600 + 2 * 1188, 0.01);
  EXPECT_NEAR(grid.find_elevation_m({-16.5, -179.99}), 600 + 2 * 12, 0.01);
}

TEST_F(TerrainImport, NamesTheCauseOfARefusal) {
  const auto import_text = [&](const char* name, std::string_view text) {
    write_text_file(directory.get_path() / name, text);
    import_files({directory.get_path() / name});
  };
  EXPECT_THAT([&] { import_files({directory.get_path()}); }, is_refused("holds no .tif or .hgt file"));
  EXPECT_THAT([&] { import_files({directory.get_path() / "absent.tif"}); }, is_refused("No such file"));
  EXPECT_THAT([&] { import_files({write_tiff({.name = "photo", .band_count = 3})}); }, is_refused("picture"));
  EXPECT_THAT([&] { import_files({write_tiff({.name = "plain", .has_position = false})}); }, is_refused("no position"));
  EXPECT_THAT([&] { import_files({write_srtm_tile("N10E010.hgt")}); }, is_refused("covers latitudes 10.00 to 11.00"));
  EXPECT_THAT([&] { import_text("heights.csv", "1,2"); }, is_refused("expected a GeoTIFF file"));
  EXPECT_THAT([&] { import_text("N45W120.hgt", "short"); }, is_refused("got 5 bytes"));
  const std::string tiff = read_text_file(write_tiff({.name = "whole"}));
  EXPECT_THAT([&] { import_text("half.tif", tiff.substr(0, tiff.size() / 2)); }, is_refused("incomplete"));
}

TEST_F(TerrainImport, TerrainFileKeepsItsContentAndDetectsDamage) {
  const fs::path path = directory.get_path() / kTerrainFileName;
  std::string content = encode_terrain_file(make_grid(compute_hills, 1800), {{7, {25, -2}}});
  write_text_file(path, content);
  expect_hills(import_files({path}));
  EXPECT_EQ(read_terrain_file(path).mounts.at(7).tilt_deg, -2);
  content[content.size() / 2] ^= 1;
  for (const std::size_t size_bytes : {content.size(), content.size() / 2}) {
    write_text_file(path, content.substr(0, size_bytes));
    EXPECT_THAT([&] { read_terrain_file(path); }, is_refused("damaged"));
  }
  content[4] = 2;
  write_text_file(path, content);
  EXPECT_THAT([&] { read_terrain_file(path); }, is_refused("has version 2"));
}

}  // namespace
}  // namespace ridgeline
