ridgeline_add_subdirectories(.)
