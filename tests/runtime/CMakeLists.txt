if(NOT EXISTS ${PROJECT_SOURCE_DIR}/src/camera/CMakeLists.txt)
  return()
endif()
ridgeline_add_test(runtime ridgeline_runtime_tcp ridgeline_config ridgeline_testbed_node)
