# The toolchain file for Debian's cross compilers. RIDGELINE_TRIPLET is one such as aarch64-linux-gnu, and
# RIDGELINE_SYSROOT the absolute path of a directory from create_sysroot in tools/cross.sh.
list(APPEND CMAKE_TRY_COMPILE_PLATFORM_VARIABLES RIDGELINE_TRIPLET RIDGELINE_SYSROOT)

set(CMAKE_SYSTEM_NAME Linux)
string(REGEX MATCH "^[^-]+" CMAKE_SYSTEM_PROCESSOR ${RIDGELINE_TRIPLET})
set(CMAKE_CXX_COMPILER ${RIDGELINE_TRIPLET}-g++)
set(CMAKE_SYSROOT ${RIDGELINE_SYSROOT})
set(CMAKE_CROSSCOMPILING_EMULATOR qemu-${CMAKE_SYSTEM_PROCESSOR} -L ${CMAKE_SYSROOT})
set(library_directory ${CMAKE_SYSROOT}/usr/lib/${RIDGELINE_TRIPLET})
# The compiler's own copy of the C library gets no security updates, and the static relay would contain it.
add_link_options(-B${library_directory} -L${library_directory})

set(CMAKE_FIND_ROOT_PATH_MODE_PROGRAM NEVER)
set(CMAKE_FIND_ROOT_PATH_MODE_LIBRARY ONLY)
set(CMAKE_FIND_ROOT_PATH_MODE_INCLUDE ONLY)
set(CMAKE_FIND_ROOT_PATH_MODE_PACKAGE ONLY)
set(ENV{PKG_CONFIG_LIBDIR} ${library_directory}/pkgconfig:${CMAKE_SYSROOT}/usr/share/pkgconfig)
set(ENV{PKG_CONFIG_SYSROOT_DIR} ${CMAKE_SYSROOT})
