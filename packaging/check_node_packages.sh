#!/usr/bin/env bash
# Builds the ARM packages, checks them, and runs their programs under QEMU in one mesh with those of build/.
set -euo pipefail

cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.."
# shellcheck source=tools/build.sh
source tools/build.sh
install_packages product test package-check emulation

# In CI, the other stages take longer, and get the cores first.
nice packaging/build_node_packages.sh arm64 armhf |
  xargs lintian --allow-root --fail-on error,warning --tag-display-limit 0
build_target build src/apps/all RIDGELINE_SANITIZE:BOOL=OFF
RIDGELINE_BINARY_DIRECTORY=$PWD/build/bin unshare --user --map-root-user --net --mount --pid --fork --kill-child \
  --mount-proc python3 -B tests/deployment/mixed_mesh_test.py
