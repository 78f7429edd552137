ridgeline_add_library(media ridgeline_core)
ridgeline_add_subdirectories(.)
