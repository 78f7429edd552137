ridgeline_add_library(replication ridgeline_wire PkgConfig::XXHASH)
