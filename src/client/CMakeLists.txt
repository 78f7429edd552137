ridgeline_add_library(client ridgeline_wire)
ridgeline_add_subdirectories(.)
