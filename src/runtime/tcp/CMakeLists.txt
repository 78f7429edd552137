ridgeline_add_library(runtime_tcp ridgeline_runtime OpenSSL::SSL spdlog::spdlog)
