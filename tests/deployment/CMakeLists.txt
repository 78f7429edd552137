add_test(NAME alert_rules COMMAND promtool test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts_test.yml)

# The test's hosts, bridges and processes exist only in these namespaces, so it needs no privilege and leaves nothing.
set(isolated_python unshare --user --map-root-user --net --mount --pid --fork --kill-child --mount-proc python3 -B)

# Registers each test method of ${name}_test.py as ${name}.METHOD. They mostly wait, so they start first and run in
# parallel, each with its own installation.
function(add_fleet_tests name)
  set(path ${CMAKE_CURRENT_SOURCE_DIR}/${name}_test.py)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  file(READ ${path} source)
  string(REGEX MATCHALL " def test[A-Za-z0-9_]*" definitions "${source}")
  if(NOT definitions)
    message(FATAL_ERROR "${path} defines no test method")
  endif()
  list(TRANSFORM definitions REPLACE " def " "" OUTPUT_VARIABLE methods)
  foreach(method IN LISTS methods)
    add_test(NAME ${name}.${method} COMMAND ${isolated_python} ${path} -k *.${method})
    # Before Python 3.12, unittest exits with 0 if -k selects nothing.
    set_tests_properties(${name}.${method} PROPERTIES COST 1000 TIMEOUT 1200 FAIL_REGULAR_EXPRESSION "Ran 0 tests")
  endforeach()
endfunction()

add_fleet_tests(fleet)
add_fleet_tests(apply_faults)
add_fleet_tests(apply_reserve)
add_test(NAME reserve COMMAND ${isolated_python} ${CMAKE_CURRENT_SOURCE_DIR}/reserve_test.py)
add_test(NAME deployment COMMAND ${isolated_python} -m unittest discover --verbose --start-directory ${CMAKE_CURRENT_SOURCE_DIR})
# It asserts that no block is lost in real time, so it runs alone.
set_tests_properties(deployment PROPERTIES RUN_SERIAL ON)

get_directory_property(test_names TESTS)
set_tests_properties(${test_names} PROPERTIES
  LABELS deployment ENVIRONMENT RIDGELINE_BINARY_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
