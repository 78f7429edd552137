ridgeline_add_library(fountain ridgeline_core Boost::headers PkgConfig::ISAL)
