ridgeline_add_library(wire ridgeline_core PkgConfig::SODIUM)
