add_executable(simulator_bench simulator_bench.cpp)
target_include_directories(simulator_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(simulator_bench PRIVATE ridgeline_testbed_simulator benchmark::benchmark)

add_executable(scale_bench scale_bench.cpp)
target_include_directories(scale_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(scale_bench PRIVATE ridgeline_testbed_simulator ridgeline_runtime CLI11::CLI11)
