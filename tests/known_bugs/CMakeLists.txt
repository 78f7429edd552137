# The scripts run in real time, which the sanitizers distort.
if(RIDGELINE_SANITIZE)
  return()
endif()

file(GLOB scripts CONFIGURE_DEPENDS */bug_*.py)
foreach(script ${scripts})
  get_filename_component(name ${script} NAME_WE)
  add_test(NAME ${name} COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/expect_bug.py ${script})
  set_tests_properties(${name} PROPERTIES LABELS known_bugs PROCESSORS 3
                                          ENVIRONMENT RIDGELINE_BINARY_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endforeach()
