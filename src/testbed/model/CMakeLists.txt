ridgeline_add_library(testbed_model ridgeline_runtime ridgeline_testbed_history nlohmann_json::nlohmann_json
                      ridgeline_config ridgeline_sites ridgeline_capacity)
