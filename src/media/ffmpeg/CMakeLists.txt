ridgeline_add_library(media_ffmpeg ridgeline_media PkgConfig::FFMPEG Threads::Threads)
