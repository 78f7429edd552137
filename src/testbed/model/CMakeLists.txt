pkg_check_modules(GEOGRAPHICLIB REQUIRED IMPORTED_TARGET geographiclib)
find_library(CSV_LIBRARY csv REQUIRED)

ridgeline_add_library(testbed_model ridgeline_runtime ridgeline_testbed_history nlohmann_json::nlohmann_json
                      ridgeline_config)
target_link_libraries(ridgeline_testbed_model PRIVATE PkgConfig::GEOGRAPHICLIB ${CSV_LIBRARY} simdjson::simdjson)
