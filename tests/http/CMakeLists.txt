ridgeline_add_test(http ridgeline_gateway_http ridgeline_runtime_tcp)
target_sources(http_test PRIVATE ../media/video_fixture.cpp)
add_dependencies(http_test ridgeline)
ridgeline_disable_boost_assertions(http_test)

target_sources(http_test PRIVATE end_to_end/player_test.cpp end_to_end/real_video_test.cpp)
target_link_libraries(http_test PRIVATE ridgeline_testbed_up)
add_dependencies(http_test ridgeline-archive ridgeline-camera ridgeline-gateway ridgeline-relay ridgeline-viewer
                 test_rtsp_server)
