ridgeline_add_library(media_ffmpeg ridgeline_media_rtsp PkgConfig::FFMPEG Threads::Threads)
