# Only the planning commands link these libraries. A gateway reads the grid that `provision` has written.
find_package(TIFF REQUIRED)
find_library(GEOTIFF_LIBRARY geotiff REQUIRED)
find_path(GEOTIFF_INCLUDE_DIRECTORY geotiffio.h PATH_SUFFIXES geotiff REQUIRED)
pkg_check_modules(PROJ REQUIRED IMPORTED_TARGET proj)
pkg_check_modules(LIBARCHIVE REQUIRED IMPORTED_TARGET libarchive)

ridgeline_add_library(terrain_import ridgeline_terrain)
target_include_directories(ridgeline_terrain_import SYSTEM PUBLIC ${GEOTIFF_INCLUDE_DIRECTORY})
target_link_libraries(ridgeline_terrain_import PUBLIC TIFF::TIFF ${GEOTIFF_LIBRARY}
                                               PRIVATE PkgConfig::PROJ PkgConfig::LIBARCHIVE)
