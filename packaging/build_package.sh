#!/usr/bin/env bash
# Builds the Debian package of every program in build-package/, with Debian's hardening flags, and prints its path.
set -euo pipefail

cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.."
# shellcheck source=tools/build.sh
source tools/build.sh
umask 022

{
  install_packages product package
  mapfile -t settings < <(list_package_settings)
  build_target build-package src/apps/all RIDGELINE_TESTBED_HOOKS:BOOL=ON "${settings[@]}"
  build_console build-package
  rm -f build-package/ridgeline_*.deb
  (cd build-package && cpack)
} >&2
realpath build-package/ridgeline_*.deb
