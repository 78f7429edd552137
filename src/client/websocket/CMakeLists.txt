ridgeline_add_library(client_websocket ridgeline_runtime Boost::url OpenSSL::SSL nlohmann_json::nlohmann_json)
# GCC 12 misreads Asio's allocation of coroutine frames, depending on what it inlines.
target_compile_options(ridgeline_client_websocket PUBLIC -Wno-mismatched-new-delete)
ridgeline_disable_boost_assertions(ridgeline_client_websocket)
