add_executable(gateway_bench fan_out_bench.cpp)
target_include_directories(gateway_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(gateway_bench PRIVATE ridgeline_gateway benchmark::benchmark_main)
