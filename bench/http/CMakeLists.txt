add_executable(http_bench http_bench.cpp)
target_include_directories(http_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(http_bench PRIVATE ridgeline_gateway_http ridgeline_runtime_tcp CLI11::CLI11)
