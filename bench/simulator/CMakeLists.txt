add_executable(simulator_bench simulator_bench.cpp)
target_include_directories(simulator_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(simulator_bench PRIVATE ridgeline_testbed_simulator benchmark::benchmark)

foreach(name scale_bench wired_scale_bench)
  add_executable(${name} ${name}.cpp)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ridgeline_testbed_simulator ridgeline_runtime CLI11::CLI11)
endforeach()
