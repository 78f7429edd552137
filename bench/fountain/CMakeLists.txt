find_library(LCRQ_LIBRARY lcrq)
if(NOT LCRQ_LIBRARY)
  message(STATUS "Skipping fountain_bench: install liblcrq-dev to build it")
  return()
endif()

add_executable(fountain_bench main.cpp overhead.cpp speed.cpp workloads.cpp)
target_include_directories(fountain_bench PRIVATE ${PROJECT_SOURCE_DIR}/bench ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fountain_bench PRIVATE ridgeline_fountain CLI11::CLI11 benchmark::benchmark ${LCRQ_LIBRARY})
# The gateway's allocator. glibc's returns each freed block to the kernel, and page faults then dominate decoding.
if(NOT RIDGELINE_SANITIZE)
  find_package(mimalloc REQUIRED)
  target_link_libraries(fountain_bench PRIVATE mimalloc)
endif()
