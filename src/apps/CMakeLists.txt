file(GLOB subcommand_sources CONFIGURE_DEPENDS cli_*.cpp)
add_executable(ridgeline ridgeline_main.cpp age_monitor.cpp demo_detector.cpp plan_options.cpp run_display.cpp
                         ${subcommand_sources})
target_compile_definitions(ridgeline PRIVATE RIDGELINE_VERSION="${PROJECT_VERSION}")
target_link_libraries(ridgeline PRIVATE ridgeline_testbed_simulator ridgeline_testbed_up ridgeline_planning
                                        ridgeline_gateway_http ridgeline_client ridgeline_client_websocket
                                        ridgeline_media_ffmpeg ridgeline_management_tunnel ridgeline_steering_panorama CLI11::CLI11)
# Speeds up `simulate`; see journal/simulator.md. AddressSanitizer needs its own allocator.
if(NOT RIDGELINE_SANITIZE)
  find_package(mimalloc REQUIRED)
  target_link_libraries(ridgeline PRIVATE mimalloc)
  target_compile_definitions(ridgeline PRIVATE RIDGELINE_USES_MIMALLOC)
endif()
add_subdirectory(node)

set(demo_scenario ${PROJECT_SOURCE_DIR}/scenarios/demo.toml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${demo_scenario})
file(READ ${demo_scenario} demo_scenario_text)
configure_file(demo_scenario.h.in demo_scenario.h @ONLY)
target_include_directories(ridgeline PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
