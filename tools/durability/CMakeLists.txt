add_executable(archive_durability main.cpp checker.cpp ledger.cpp recorder.cpp)
target_include_directories(archive_durability PRIVATE ${PROJECT_SOURCE_DIR}/tools)
target_link_libraries(archive_durability PRIVATE ridgeline_archive ridgeline_runtime_tcp CLI11::CLI11)
