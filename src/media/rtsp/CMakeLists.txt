ridgeline_add_library(media_rtsp ridgeline_media Boost::headers OpenSSL::SSL PkgConfig::SODIUM Threads::Threads)
