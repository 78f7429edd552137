ridgeline_add_library(core fmt::fmt)
