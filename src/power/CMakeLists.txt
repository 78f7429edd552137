ridgeline_add_library(power ridgeline_core Threads::Threads)
