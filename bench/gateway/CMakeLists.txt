add_executable(gateway_bench fan_out_bench.cpp)
target_include_directories(gateway_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(gateway_bench PRIVATE ridgeline_gateway benchmark::benchmark_main)

add_executable(camera_load_bench camera_load_bench.cpp camera_fleet.cpp)
target_include_directories(camera_load_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(camera_load_bench PRIVATE ridgeline_testbed_up ridgeline_testbed_simulator
                                                ridgeline_client_websocket CLI11::CLI11)
add_dependencies(camera_load_bench ridgeline-gateway ridgeline-archive)
if(NOT RIDGELINE_SANITIZE)
  target_link_libraries(camera_load_bench PRIVATE mimalloc)
endif()
