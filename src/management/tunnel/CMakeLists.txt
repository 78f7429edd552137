ridgeline_add_library(management_tunnel ridgeline_management Boost::headers Threads::Threads)
