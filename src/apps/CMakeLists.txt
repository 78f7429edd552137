file(GLOB subcommand_sources CONFIGURE_DEPENDS cli_*.cpp)
add_executable(ridgeline ridgeline_main.cpp run_display.cpp ${subcommand_sources})
target_compile_definitions(ridgeline PRIVATE RIDGELINE_VERSION="${PROJECT_VERSION}")
target_link_libraries(ridgeline PRIVATE ridgeline_runtime CLI11::CLI11 nlohmann_json::nlohmann_json)
foreach(library testbed_up testbed_simulator testbed_analysis testbed_model client_websocket client gateway_http
                media_ffmpeg)
  target_link_libraries(ridgeline PRIVATE $<TARGET_NAME_IF_EXISTS:ridgeline_${library}>)
endforeach()
add_subdirectory(node)
