ridgeline_add_library(archive ridgeline_wire Boost::headers SQLite::SQLite3 PkgConfig::XXHASH spdlog::spdlog)
