add_test(NAME alert_rules COMMAND promtool test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts_test.yml)

# The test's hosts, bridges and processes exist only in these namespaces, so it needs no privilege and leaves nothing.
add_test(NAME deployment COMMAND unshare --user --map-root-user --net --mount --pid --fork --kill-child --mount-proc
                                 python3 -B -m unittest discover --verbose --start-directory ${CMAKE_CURRENT_SOURCE_DIR})
# It asserts that no block is lost in real time, so it runs alone.
set_tests_properties(deployment PROPERTIES RUN_SERIAL ON
                                           ENVIRONMENT RIDGELINE_BINARY_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
set_tests_properties(alert_rules deployment PROPERTIES LABELS deployment)
