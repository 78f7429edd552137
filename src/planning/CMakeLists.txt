ridgeline_add_library(planning ridgeline_config ridgeline_sites ridgeline_terrain_import ridgeline_capacity ridgeline_gateway_http ridgeline_media_rtsp
                      ridgeline_steering_onvif nlohmann_json::nlohmann_json OpenSSL::Crypto)
