find_package(Boost 1.81 REQUIRED COMPONENTS url)
ridgeline_add_library(client_websocket ridgeline_runtime Boost::url OpenSSL::SSL nlohmann_json::nlohmann_json)
