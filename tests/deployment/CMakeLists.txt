add_test(NAME alert_rules COMMAND promtool test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts_test.yml)

# The test's hosts, bridges and processes exist only in these namespaces, so it needs no privilege and leaves nothing.
set(isolated_python unshare --user --map-root-user --net --mount --pid --fork --kill-child --mount-proc python3 -B)
add_test(NAME fleet COMMAND ${isolated_python} ${CMAKE_CURRENT_SOURCE_DIR}/fleet_test.py)
add_test(NAME apply_faults COMMAND ${isolated_python} ${CMAKE_CURRENT_SOURCE_DIR}/apply_faults_test.py)
add_test(NAME apply_reserve COMMAND ${isolated_python} ${CMAKE_CURRENT_SOURCE_DIR}/apply_reserve_test.py)
add_test(NAME reserve COMMAND ${isolated_python} ${CMAKE_CURRENT_SOURCE_DIR}/reserve_test.py)
add_test(NAME deployment COMMAND ${isolated_python} -m unittest discover --verbose --start-directory ${CMAKE_CURRENT_SOURCE_DIR})
# It asserts that no block is lost in real time, so it runs alone.
set_tests_properties(deployment PROPERTIES RUN_SERIAL ON)
# They mostly wait, so they start first.
set_tests_properties(fleet apply_faults apply_reserve PROPERTIES COST 1000 TIMEOUT 1200)
set_tests_properties(deployment fleet reserve apply_faults apply_reserve PROPERTIES ENVIRONMENT RIDGELINE_BINARY_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
set_tests_properties(alert_rules deployment fleet reserve apply_faults apply_reserve PROPERTIES LABELS deployment)
