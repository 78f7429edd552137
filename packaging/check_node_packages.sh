#!/usr/bin/env bash
# Builds the ARM packages, checks them, and runs their programs under QEMU in one mesh with those of build/.
# With --systemd, it installs them in virtual machines instead, which needs access to /dev/net/tun.
set -euo pipefail

cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.."
# shellcheck source=tools/build.sh
source tools/build.sh
if [[ $* != "" && $* != --systemd ]]; then
  echo "The only option is --systemd, got \"$*\"" >&2
  exit 2
fi
install_packages product test package-check emulation

# In CI, the other stages take longer, and get the cores first.
nice packaging/build_node_packages.sh arm64 armhf |
  xargs lintian --allow-root --fail-on error,warning --tag-display-limit 0
build_target build src/apps/all RIDGELINE_SANITIZE:BOOL=OFF

test_file=mixed_mesh_test.py
if (($# > 0)); then
  test_file=systemd_test.py
  install_packages virtual-machines
  GUEST_DIRECTORY=$(mktemp --directory)
  export GUEST_DIRECTORY
  trap 'rm -rf "$GUEST_DIRECTORY"' EXIT
  for architecture in arm64 armhf; do tests/deployment/create_guest.sh $architecture "$GUEST_DIRECTORY/$architecture"; done
fi
RIDGELINE_BINARY_DIRECTORY=$PWD/build/bin unshare --user --map-root-user --net --mount --pid --fork --kill-child \
  --mount-proc python3 -B "tests/deployment/$test_file"
