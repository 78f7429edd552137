option(RIDGELINE_FUZZ "Link the fuzz targets with libFuzzer; tools/fuzz.sh sets this" OFF)

set(simulator_directory ${PROJECT_SOURCE_DIR}/src/testbed/simulator)
add_library(fuzz_support OBJECT support.cpp)
target_include_directories(fuzz_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fuzz_support PUBLIC ridgeline_camera ridgeline_client ridgeline_gateway)

file(GLOB target_sources CONFIGURE_DEPENDS *_fuzzer.cpp)
if(NOT RIDGELINE_FUZZ)
  # Keeps the targets compiling, and visible to clang-tidy.
  target_sources(fuzz_support PRIVATE ${target_sources})
  return()
endif()

# The simulator's library would add FFmpeg and the whole test bed to the build.
target_sources(fuzz_support PRIVATE ${simulator_directory}/simulated_file_system.cpp
                                    ${simulator_directory}/stored_bytes.cpp ${simulator_directory}/wired_fabric.cpp)
# support.cpp replaces these, so that mutated input passes every checksum and tag.
set(wrapped_functions XXH3_64bits XXH3_64bits_withSeed crypto_shorthash crypto_aead_chacha20poly1305_ietf_encrypt
                      crypto_aead_chacha20poly1305_ietf_decrypt)
list(TRANSFORM wrapped_functions PREPEND LINKER:--wrap=)

add_custom_target(fuzzers)
foreach(source ${target_sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE fuzz_support)
  target_link_options(${name} PRIVATE -fsanitize=fuzzer ${wrapped_functions})
  add_dependencies(fuzzers ${name})
endforeach()
