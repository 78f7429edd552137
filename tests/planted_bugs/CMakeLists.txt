add_library(planted_bug_main OBJECT main.cpp)
target_include_directories(planted_bug_main PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(planted_bug_main PUBLIC ridgeline_testbed_simulator)

# Tests that the fault campaign reports `expected_failure` if `function` in `source` starts with `statements`. The
# linker prefers the modified copy of `source` to the one in its library, so the product contains no trace of the bug.
function(ridgeline_plant_bug name source function statements expected_failure)
  set(source ${PROJECT_SOURCE_DIR}/${source})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
  file(READ ${source} text)
  string(REGEX REPLACE "( ${function}\\([^{;]*{)" "\\1 ${statements}" text "${text}")
  file(CONFIGURE OUTPUT ${name}.cpp CONTENT "@text@" @ONLY)
  add_executable(planted_${name} ${CMAKE_CURRENT_BINARY_DIR}/${name}.cpp)
  target_link_libraries(planted_${name} PRIVATE planted_bug_main)
  add_test(NAME PlantedBug.${name} COMMAND planted_${name} ${expected_failure})
  set_tests_properties(PlantedBug.${name} PROPERTIES LABELS planted_bugs)
endfunction()

# Each commit is synced only by the next one.
ridgeline_plant_bug(ack_before_sync src/archive/data_files.cpp DataFiles::append_and_sync [[
  if (files_.at(number).kind == FileKind::kSegment) {
    open_file(number).sync();
    file_system_.sync_directory();
    open_file(number).append(pieces);
    return set_size(number, open_file(number).get_size());
  }]] saved_lost)

ridgeline_plant_bug(answer_before_catch_up src/archive/reconciler.cpp Reconciler::is_reconciled "return true;" saved_lost)

ridgeline_plant_bug(no_feasibility_check src/mesh/routing_table.cpp RoutingTable::update_route
                    "route.feasibility_distance_m = kInfiniteDistance;" loop)
