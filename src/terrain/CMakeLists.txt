find_package(PNG REQUIRED)

ridgeline_add_library(terrain ridgeline_runtime)
target_link_libraries(ridgeline_terrain PRIVATE PNG::PNG PkgConfig::XXHASH)
ridgeline_add_subdirectories(.)
