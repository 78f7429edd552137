pkg_check_modules(PROMETHEUS REQUIRED IMPORTED_TARGET prometheus-cpp-core)
pkg_check_modules(LIBARCHIVE REQUIRED IMPORTED_TARGET libarchive)
ridgeline_add_library(gateway_http ridgeline_gateway ridgeline_client ridgeline_client_websocket ridgeline_media_ffmpeg
                      ridgeline_incidents ridgeline_terrain PkgConfig::LIBARCHIVE PkgConfig::PROMETHEUS spdlog::spdlog)
ridgeline_disable_boost_assertions(ridgeline_gateway_http)
