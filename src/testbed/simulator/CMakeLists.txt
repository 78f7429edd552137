ridgeline_add_library(testbed_simulator ridgeline_testbed_model ridgeline_testbed_analysis ridgeline_media_ffmpeg ridgeline_archive spdlog::spdlog)
if(EXISTS ${PROJECT_SOURCE_DIR}/src/camera/CMakeLists.txt AND EXISTS ${PROJECT_SOURCE_DIR}/src/client/viewer_client.cpp)
  target_link_libraries(ridgeline_testbed_simulator PUBLIC ridgeline_testbed_viewers ridgeline_media_ffmpeg
                        ridgeline_archive ridgeline_camera ridgeline_gateway ridgeline_gateway_radio)
  target_compile_definitions(ridgeline_testbed_simulator INTERFACE RIDGELINE_HAS_ROLES)
endif()
