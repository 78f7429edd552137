# Adds every directory under `parent` that has a CMakeLists.txt.
function(ridgeline_add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list_file ${list_files})
    get_filename_component(directory ${list_file} DIRECTORY)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Builds the current directory's sources as ridgeline_<name>, linked to the remaining arguments. ONLY FILE... or
# EXCEPT FILE... at their end selects some of the sources.
function(ridgeline_add_library name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "ONLY;EXCEPT")
  file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp)
  list(REMOVE_ITEM sources ${argument_EXCEPT})
  if(argument_ONLY)
    set(sources ${argument_ONLY})
  endif()
  add_library(ridgeline_${name} STATIC ${sources})
  target_include_directories(ridgeline_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(ridgeline_${name} PUBLIC ${argument_UNPARSED_ARGUMENTS})
endfunction()

# Builds the current directory's sources as the GoogleTest program <name>_test.
function(ridgeline_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name}_test PRIVATE RIDGELINE_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}"
                                                  RIDGELINE_BINARY_DIRECTORY="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
  target_link_libraries(${name}_test PRIVATE GTest::gmock GTest::gtest_main ${ARGN})
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES
                       PROPERTIES LABELS ${name})
endfunction()

# For every target that parses with Beast. Valid input fails an assertion in Beast 1.81's chunk parser, whose code is
# right without it. The linker keeps one copy of each template, so the targets of a program must agree.
function(ridgeline_disable_boost_assertions target)
  target_compile_definitions(${target} PRIVATE BOOST_DISABLE_ASSERTS)
endfunction()
