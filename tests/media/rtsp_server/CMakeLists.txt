pkg_check_modules(RTSP_SERVER REQUIRED IMPORTED_TARGET gstreamer-rtsp-server-1.0 gstreamer-rtp-1.0 gio-2.0)
add_executable(test_rtsp_server main.cpp)
target_link_libraries(test_rtsp_server PRIVATE PkgConfig::RTSP_SERVER)
