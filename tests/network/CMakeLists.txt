add_test(NAME network COMMAND python3 -B -m unittest discover --verbose --start-directory ${CMAKE_CURRENT_SOURCE_DIR})
set(environment RIDGELINE_BINARY_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY}
                PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/deployment)
set_tests_properties(network PROPERTIES LABELS network ENVIRONMENT "${environment}")
