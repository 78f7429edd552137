add_library(peer_chain_library STATIC forwarding_chain.cpp video_probe.cpp)
target_include_directories(peer_chain_library PUBLIC ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(peer_chain_library PUBLIC ridgeline_testbed_model ridgeline_media)

add_executable(peer_chain main.cpp)
target_link_libraries(peer_chain PRIVATE peer_chain_library CLI11::CLI11)
