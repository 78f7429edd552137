add_library(ridgeline_node_process STATIC node_process.cpp)
target_compile_definitions(ridgeline_node_process PRIVATE RIDGELINE_VERSION="${PROJECT_VERSION}")
target_link_libraries(ridgeline_node_process PUBLIC ridgeline_config ridgeline_testbed_node PRIVATE CLI11::CLI11)

# Builds ridgeline-<role>, linked to the remaining arguments. `ridgeline up` starts it from its own directory.
function(ridgeline_add_node_program role)
  add_executable(ridgeline-${role} ${role}_main.cpp)
  target_link_libraries(ridgeline-${role} PRIVATE ${ARGN})
  add_dependencies(ridgeline ridgeline-${role})
endfunction()

ridgeline_add_node_program(relay ridgeline_node_process ridgeline_mesh)
ridgeline_add_node_program(camera ridgeline_node_process ridgeline_camera ridgeline_media_ffmpeg)
ridgeline_add_node_program(gateway ridgeline_node_process ridgeline_runtime_tcp ridgeline_gateway_http ridgeline_gateway)
ridgeline_add_node_program(archive ridgeline_node_process ridgeline_runtime_tcp ridgeline_archive)
ridgeline_add_node_program(viewer ridgeline_testbed_node ridgeline_testbed_viewers ridgeline_client_websocket)
