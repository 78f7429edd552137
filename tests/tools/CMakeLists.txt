add_test(NAME tools COMMAND python3 -B -m unittest discover --start-directory ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(tools PROPERTIES LABELS tools)
