ridgeline_add_library(testbed_up ridgeline_testbed_node ridgeline_testbed_analysis ridgeline_config ridgeline_runtime_tcp
                      ridgeline_gateway_http ridgeline_planning)
