ridgeline_add_library(planning ridgeline_config ridgeline_sites ridgeline_gateway_http nlohmann_json::nlohmann_json
                      OpenSSL::Crypto)
