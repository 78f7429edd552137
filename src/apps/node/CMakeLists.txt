add_library(ridgeline_node_process STATIC node_process.cpp release_process.cpp)
target_compile_definitions(ridgeline_node_process PRIVATE RIDGELINE_VERSION="${PROJECT_VERSION}"
  RIDGELINE_VERSION_NUMBERS=${PROJECT_VERSION_MAJOR},${PROJECT_VERSION_MINOR},${PROJECT_VERSION_PATCH})
target_link_libraries(ridgeline_node_process PUBLIC ridgeline_config PRIVATE CLI11::CLI11)
if(RIDGELINE_TESTBED_HOOKS)
  target_compile_definitions(ridgeline_node_process PRIVATE RIDGELINE_TESTBED_HOOKS)
  target_link_libraries(ridgeline_node_process PUBLIC ridgeline_testbed_node)
  set(testbed_libraries testbed_node testbed_model testbed_history media)
endif()

# Builds ridgeline-<role>, linked to the remaining arguments. `ridgeline up` starts it from its own directory.
function(ridgeline_add_node_program role)
  add_executable(ridgeline-${role} ${role}_main.cpp)
  target_link_libraries(ridgeline-${role} PRIVATE ${ARGN})
  add_dependencies(ridgeline ridgeline-${role})
endfunction()

if(RIDGELINE_SANITIZE)
  ridgeline_add_node_program(relay ridgeline_node_process)
else()
  # A static relay takes a fifth less CPU and 40% less memory; see journal/runtime.md. The archives are named as files,
  # so that their shared dependencies stay off the link line.
  set(relay_libraries node_process config ${testbed_libraries} archive_placement management mesh wire runtime power
                      core)
  list(TRANSFORM relay_libraries PREPEND ridgeline_)
  list(TRANSFORM relay_libraries REPLACE ".+" "$<TARGET_FILE:\\0>" OUTPUT_VARIABLE relay_archives)
  ridgeline_add_node_program(relay -static ${relay_archives} ${SODIUM_STATIC_LDFLAGS} ${XXHASH_STATIC_LDFLAGS})
  target_sources(ridgeline-relay PRIVATE static_libraries.cpp)
  target_include_directories(ridgeline-relay PRIVATE ${PROJECT_SOURCE_DIR}/src)
  add_dependencies(ridgeline-relay ${relay_libraries})
endif()
ridgeline_add_node_program(camera ridgeline_node_process ridgeline_camera ridgeline_media_ffmpeg ridgeline_steering_onvif
                           ridgeline_steering_panorama ridgeline_management_ip_camera)
ridgeline_add_node_program(gateway ridgeline_node_process ridgeline_runtime_tcp ridgeline_gateway_http
                           ridgeline_gateway_radio_thread)
# A tenth of the protocol thread's time is otherwise in glibc's malloc; see journal/runtime.md.
if(NOT RIDGELINE_SANITIZE)
  target_link_libraries(ridgeline-gateway PRIVATE mimalloc)
endif()
ridgeline_add_node_program(archive ridgeline_node_process ridgeline_runtime_tcp ridgeline_archive)
ridgeline_add_node_program(viewer ridgeline_testbed_node ridgeline_testbed_viewers ridgeline_client_websocket)
