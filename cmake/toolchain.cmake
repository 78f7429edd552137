set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)
add_compile_options(-ffunction-sections -fdata-sections)
add_link_options(-Wl,--as-needed -Wl,--gc-sections)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # GCC 12 reports these inside libstdc++ for valid std::string, std::vector and std::optional code.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized -Wno-stringop-overflow -Wno-stringop-overread
                      -Wno-array-bounds)
endif()

if(NOT CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  # Most tests run only on x86, so ARM computes as that does: with a signed char, and without fused multiply-adds.
  add_compile_options(-fsigned-char -ffp-contract=off)
  # GCC otherwise notes each parameter that versions before 10 passed differently.
  add_compile_options(-Wno-psabi)
endif()
if(CMAKE_SIZEOF_VOID_P EQUAL 4)
  # Debian 12 defaults to files below 2 GiB and dates before 2038.
  add_compile_definitions(_FILE_OFFSET_BITS=64 _TIME_BITS=64)
  # glibc 2.36's fortified ppoll() reads a 32-bit timespec even so, and a relay would never sleep.
  add_compile_options(-U_FORTIFY_SOURCE)
endif()

if(RIDGELINE_SANITIZE)
  add_compile_options(-O1 -fsanitize=address,undefined -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=address,undefined)
endif()

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE_PROGRAM})
endif()
