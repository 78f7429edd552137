# GStreamer's own pkg-config files need libunwind.pc, which is absent if LLVM's libunwind is installed instead of GNU's.
find_path(GSTREAMER_INCLUDE_DIRECTORY gst/rtsp-server/rtsp-server.h PATH_SUFFIXES gstreamer-1.0 REQUIRED)
pkg_check_modules(GIO REQUIRED IMPORTED_TARGET gio-2.0)

add_executable(test_rtsp_server main.cpp)
target_include_directories(test_rtsp_server SYSTEM PRIVATE ${GSTREAMER_INCLUDE_DIRECTORY})
target_link_libraries(test_rtsp_server PRIVATE gstrtspserver-1.0 gstrtp-1.0 gstreamer-1.0 PkgConfig::GIO)
