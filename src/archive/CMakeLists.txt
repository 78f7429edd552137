# Every node's configuration parser needs this file, and a relay or camera node nothing else of the archive.
ridgeline_add_library(archive_placement ridgeline_core ONLY placement.cpp)
ridgeline_add_library(archive ridgeline_archive_placement ridgeline_replication Boost::headers SQLite::SQLite3
                      PkgConfig::XXHASH spdlog::spdlog EXCEPT placement.cpp)
