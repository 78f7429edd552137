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
ridgeline_plant_bug(ack_before_sync src/archive/segment_log.cpp append_and_sync [[
  file.sync();
  file_system.sync_directory();
  return file.append(pieces);]] saved_lost)

ridgeline_plant_bug(answer_before_catch_up src/archive/reconciler.cpp Reconciler::is_reconciled "return true;" saved_lost)

ridgeline_plant_bug(no_feasibility_check src/mesh/routing_table.cpp RoutingTable::update_route
                    "route.feasibility_distance_m = kInfiniteDistance;" loop)

ridgeline_plant_bug(saved_after_one_copy src/archive/replicator.cpp Replicator::count_valid_acks "return 2;"
                    saved_without_quorum)

ridgeline_plant_bug(age_from_decoding src/gateway/stream_hub.cpp StreamHub::handle_local_block "capture_time = now;"
                    understated_age)

# The block itself stays bit-exact.
ridgeline_plant_bug(wrong_byte_in_early_frame src/client/stream_cursor.cpp StreamCursor::accept_frame [[
  const std::shared_ptr<void> on_return(nullptr, [&](void*) {
    auto* const event = events.empty() ? nullptr : std::get_if<FrameEvent>(&events.back());
    if (event == nullptr || event->frame.get_index() != 2) return;
    Bytes record(event->frame.record.view().begin(), event->frame.record.view().end());
    record.back() ^= 1;
    event->frame.record = SharedBytes(std::move(record));
  });]] "got early frame 2")

ridgeline_plant_bug(early_frames_repeat_after_failover src/client/stream_cursor.cpp StreamCursor::get_position
                    "if (failover_cause_) const_cast<StreamCursor*>(this)->open_blocks_.clear();" "got frame 0 of block")

# One block waits for the next one.
ridgeline_plant_bug(decoded_block_held_back src/gateway/stream_hub.cpp StreamHub::handle_local_block [[
  thread_local std::map<std::pair<const void*, CameraId>, std::pair<Block, MonotonicTime>> held_blocks;
  thread_local bool is_releasing = false;
  if (!is_releasing && block.header.stream == StreamKind::kMain) {
    const auto held = held_blocks.extract({this, block.header.camera});
    if (block.header.id.sequence == 9) return void(held_blocks[{this, block.header.camera}] = {block, capture_time});
    is_releasing = true;
    if (held) handle_local_block(now, held.mapped().first, held.mapped().second);
    is_releasing = false;
  }]] held_back)
