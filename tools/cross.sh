# shellcheck shell=bash
# Functions for building and running programs of another architecture. They expect the repository root as the working
# directory, and change nothing on the host.

# Usage: get_triplet ARCHITECTURE
get_triplet() {
  dpkg-architecture --host-arch "$1" --query DEB_HOST_GNU_TYPE 2> /dev/null
}

# Usage: download_packages ARCHITECTURE DIRECTORY PACKAGE...
# Downloads the packages and all their dependencies from the host's package sources to DIRECTORY/archives/.
download_packages() {
  local architecture=$1 directory=$2
  mkdir -p "$directory"/{lists,archives}/partial
  touch "$directory/status"
  # The host's hooks would clean the host's caches.
  cat > "$directory/apt.conf" << END
#clear APT::Architectures;
#clear APT::Update::Pre-Invoke;
#clear APT::Update::Post-Invoke;
#clear APT::Update::Post-Invoke-Success;
APT { Architecture "$architecture"; Architectures { "$architecture"; }; Sandbox::User "$(id --user --name)"; };
Dir::State { Lists "$directory/lists"; Status "$directory/status"; Extended_States "$directory/states"; };
Dir::Cache "$directory";
Debug::NoLocking "true";
END
  echo "Downloading packages for $architecture"
  apt-get --config-file "$directory/apt.conf" -qq update
  apt-get --config-file "$directory/apt.conf" -qq install --download-only --no-install-recommends "${@:3}"
}

# Usage: create_sysroot ARCHITECTURE DIRECTORY
# Unpacks the libraries of the group `product` in debian-packages.txt. Does nothing if DIRECTORY already has these
# packages; delete it to get their updates.
create_sysroot() (
  local sysroot apt_directory packages archive link
  sysroot=$(realpath --canonicalize-missing "$2")
  mapfile -t packages < <(list_packages product | grep -- '-dev$')
  packages+=(libc6-dev libstdc++6)
  [[ $(cat "$sysroot/packages.txt" 2> /dev/null) != "${packages[*]}" ]] || return 0

  rm -rf "$sysroot"
  apt_directory=$sysroot/apt
  mkdir -p "$apt_directory/control" "$sysroot/DEBIAN"
  download_packages "$1" "$apt_directory" "${packages[@]}"
  for archive in "$apt_directory"/archives/*.deb; do
    dpkg-deb --extract "$archive" "$sysroot"
    dpkg-deb --control "$archive" "$apt_directory/control/${archive##*/}"
  done
  # dpkg-shlibdeps reads these two files beside a library that no installed package owns.
  cat "$apt_directory"/control/*/shlibs > "$sysroot/DEBIAN/shlibs"
  cat "$apt_directory"/control/*/symbols > "$sysroot/DEBIAN/symbols"
  # An absolute link would lead to the host's files.
  while read -r -d '' link; do
    ln --symbolic --force --no-dereference --relative "$sysroot$(readlink "$link")" "$link"
  done < <(find "$sysroot" -type l -lname '/*' -print0)
  rm -rf "$apt_directory"
  echo "${packages[*]}" > "$sysroot/packages.txt"
)

# Usage: build_for_architecture ARCHITECTURE DIRECTORY TARGET [NAME:TYPE=VALUE]...
# As build_target. For another architecture than the host's, it first installs the compiler and creates DIRECTORY/sysroot.
build_for_architecture() {
  local architecture=$1 directory=$2 cross_settings=()
  if [[ $architecture != "$(dpkg --print-architecture)" ]]; then
    install_packages "cross-$architecture"
    create_sysroot "$architecture" "$directory/sysroot"
    cross_settings=("CMAKE_TOOLCHAIN_FILE:FILEPATH=$PWD/cmake/cross.cmake"
      "RIDGELINE_TRIPLET:STRING=$(get_triplet "$architecture")" "RIDGELINE_SYSROOT:PATH=$(realpath "$directory/sysroot")")
  fi
  build_target "${@:2}" "${cross_settings[@]}"
}
