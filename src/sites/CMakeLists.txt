pkg_check_modules(GEOGRAPHICLIB REQUIRED IMPORTED_TARGET geographiclib)
find_library(CSV_LIBRARY csv REQUIRED)

ridgeline_add_library(sites ridgeline_runtime)
target_link_libraries(ridgeline_sites PRIVATE PkgConfig::GEOGRAPHICLIB ${CSV_LIBRARY} nlohmann_json::nlohmann_json
                                              simdjson::simdjson)
