if(NOT EXISTS ${PROJECT_SOURCE_DIR}/src/camera/CMakeLists.txt)
  return()
endif()
ridgeline_add_test(scenarios ridgeline_testbed_simulator)
