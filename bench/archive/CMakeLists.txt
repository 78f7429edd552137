add_executable(archive_bench main.cpp feed.cpp large_index.cpp loopback_cluster.cpp throughput.cpp)
target_include_directories(archive_bench PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(archive_bench PRIVATE ridgeline_archive ridgeline_runtime_tcp CLI11::CLI11)
