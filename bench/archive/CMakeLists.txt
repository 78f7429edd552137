add_executable(archive_bench main.cpp feed.cpp large_index.cpp loopback_cluster.cpp throughput.cpp virtual_archive.cpp)
target_include_directories(archive_bench PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(archive_bench PRIVATE ridgeline_archive ridgeline_media_ffmpeg ridgeline_runtime_tcp CLI11::CLI11)

# A sanitizer's runtime must be the first library of a process.
if(NOT RIDGELINE_SANITIZE)
  add_library(disk_model_shim MODULE disk_model_shim.cpp)
  set_target_properties(disk_model_shim PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
  target_include_directories(disk_model_shim PRIVATE ${PROJECT_SOURCE_DIR}/bench)
  target_link_libraries(disk_model_shim PRIVATE PkgConfig::XXHASH ${CMAKE_DL_LIBS})
endif()
