#!/usr/bin/env bash
# Builds the Debian package in build-package/, with Debian's hardening flags, and prints its path.
set -euo pipefail

cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.."
# shellcheck source=tools/build.sh
source tools/build.sh
umask 022

{
  install_packages product package
  # Without the flags that name this directory, ccache can share the objects between checkouts.
  export DEB_BUILD_MAINT_OPTIONS="hardening=+all reproducible=-fixfilepath,-fixdebugpath" DEB_CXXFLAGS_MAINT_STRIP="-g -O2"
  build_target build-package src/apps/all \
    "CMAKE_CXX_FLAGS:STRING=$(dpkg-buildflags --get CPPFLAGS) $(dpkg-buildflags --get CXXFLAGS)" \
    "CMAKE_EXE_LINKER_FLAGS:STRING=$(dpkg-buildflags --get LDFLAGS)"
  build_console build-package
  rm -f build-package/ridgeline_*.deb
  (cd build-package && cpack)
} >&2
realpath build-package/ridgeline_*.deb
