#!/usr/bin/env bash
# packaging/build_node_packages.sh ARCHITECTURE...  builds the packages ridgeline-relay and ridgeline-camera for amd64,
# arm64 or armhf, which has only the relay. It replaces dist/ by them, prints their paths, and puts their programs in
# dist/programs/ARCHITECTURE/ for `ridgeline release`.
set -euo pipefail

cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.."
# shellcheck source=tools/build.sh
source tools/build.sh
# shellcheck source=tools/cross.sh
source tools/cross.sh
umask 022

# Usage: build_node_package ARCHITECTURE ROLE
build_node_package() (
  local architecture=$1 name=ridgeline-$2 directory=build-$1 settings package
  # The host's programs share all but one object file with those of build_package.sh.
  if [[ $architecture == "$(dpkg --print-architecture)" ]]; then directory=build-package; fi
  # dpkg-buildflags and dpkg-shlibdeps read this.
  export DEB_HOST_ARCH=$architecture
  mapfile -t settings < <(list_package_settings)
  {
    build_for_architecture "$architecture" "$directory" "$name" RIDGELINE_TESTBED_HOOKS:BOOL=OFF \
      "CPACK_DEBIAN_PACKAGE_ARCHITECTURE:STRING=$architecture" "${settings[@]}"
    rm -f "$directory/$name"_*.deb
    (cd "$directory" && cpack --config "packaging/$name.cmake")
  } >&2
  mkdir -p "dist/programs/$architecture"
  mv "$directory/$name"_*.deb dist/
  package=$(realpath dist/"$name"_*_"$architecture".deb)
  dpkg-deb --fsys-tarfile "$package" |
    tar --extract --directory "dist/programs/$architecture" --strip-components=3 "./usr/bin/$name"
  echo "$package"
)

for architecture in "${@:-}"; do
  if [[ ! $architecture =~ ^(amd64|arm64|armhf)$ ]]; then
    echo "ARCHITECTURE must be amd64, arm64 or armhf, got \"$architecture\"" >&2
    exit 2
  fi
done

install_packages product package >&2
# A release of dist/programs/ must not include an earlier build's program for another architecture.
rm -rf dist
for architecture in "$@"; do
  build_node_package "$architecture" relay
  [[ $architecture == armhf ]] || build_node_package "$architecture" camera
done
