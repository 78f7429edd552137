ridgeline_add_library(archive ridgeline_replication Boost::headers SQLite::SQLite3 PkgConfig::XXHASH spdlog::spdlog)
