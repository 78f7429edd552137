add_library(http_workload STATIC workload.cpp)
target_include_directories(http_workload PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(http_workload PUBLIC ridgeline_gateway_http ridgeline_runtime_tcp CLI11::CLI11)

add_executable(http_bench http_bench.cpp)
target_link_libraries(http_bench PRIVATE http_workload)

add_executable(overload_bench overload_bench.cpp viewer_crowd.cpp)
target_link_libraries(overload_bench PRIVATE http_workload)
