ridgeline_add_test(peers peer_chain_library)

add_test(NAME measurement_commands COMMAND python3 -B -m unittest discover --start-directory ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(measurement_commands PROPERTIES LABELS peers ENVIRONMENT RIDGELINE_PROGRAM=$<TARGET_FILE:ridgeline>)
