ridgeline_add_library(media_rtsp ridgeline_media Boost::url OpenSSL::SSL PkgConfig::SODIUM Threads::Threads)
