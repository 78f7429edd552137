add_test(NAME alert_rules COMMAND promtool test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts_test.yml)

# The test's hosts, bridges and processes exist only in these namespaces, so it needs no privilege and leaves nothing.
set(isolated_python unshare --user --map-root-user --net --mount --pid --fork --kill-child --mount-proc python3 -B)

# Registers each test method of test_NAME.py or NAME_test.py as NAME.METHOD, which has its own installation.
function(add_python_tests file_name)
  string(REGEX REPLACE "^test_|(_test)?\\.py$" "" name ${file_name})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file_name})
  file(READ ${file_name} source)
  string(REGEX MATCHALL " def test[A-Za-z0-9_]*" definitions "${source}")
  if(NOT definitions)
    message(FATAL_ERROR "${file_name} defines no test method")
  endif()
  list(TRANSFORM definitions REPLACE " def " "" OUTPUT_VARIABLE methods)
  foreach(method IN LISTS methods)
    add_test(NAME ${name}.${method} COMMAND ${isolated_python} -m unittest discover --verbose
             --start-directory ${CMAKE_CURRENT_SOURCE_DIR} --pattern ${file_name} -k *.${method})
    # Before Python 3.12, unittest exits with 0 if -k selects nothing.
    set_tests_properties(${name}.${method} PROPERTIES TIMEOUT 1200 FAIL_REGULAR_EXPRESSION "Ran 0 tests")
    if(method MATCHES "interrupts?_no_stream")
      # It asserts that no block is lost in real time, so it runs alone.
      set_tests_properties(${name}.${method} PROPERTIES RUN_SERIAL ON)
    else()
      # It mostly waits, so it starts first.
      set_tests_properties(${name}.${method} PROPERTIES COST 1000)
    endif()
  endforeach()
endfunction()

file(GLOB file_names CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} test_*.py)
foreach(file_name apply_faults_test.py apply_reserve_test.py fleet_test.py ${file_names})
  add_python_tests(${file_name})
endforeach()
add_test(NAME reserve COMMAND ${isolated_python} ${CMAKE_CURRENT_SOURCE_DIR}/reserve_test.py)

get_directory_property(test_names TESTS)
set_tests_properties(${test_names} PROPERTIES
  LABELS deployment ENVIRONMENT RIDGELINE_BINARY_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
