ridgeline_add_library(runtime ridgeline_core ridgeline_power Boost::headers tomlplusplus::tomlplusplus PkgConfig::SODIUM
                      Threads::Threads)
ridgeline_add_subdirectories(.)
