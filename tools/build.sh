# shellcheck shell=bash
# Functions for ./run and .ci/run. They expect the repository root as the working directory.

# Prints the packages of the given groups in debian-packages.txt, one per line.
list_packages() {
  awk -v groups=" $* " 'index(groups, " " $1 " ") && NF == 2 {print $2}' tools/debian-packages.txt
}

# Installs the missing packages of the given groups in debian-packages.txt.
install_packages() {
  # On other distributions, CMake names what is missing.
  command -v dpkg-query > /dev/null || return 0
  local installed package missing=() privileged=()
  # A package counts as installed if another provides it, as some builds of nodejs provide npm.
  installed=$(dpkg-query --show --showformat='${db:Status-Status} ${Package} ${Provides}\n' |
    sed --quiet 's/^installed / /p' | tr ',\n' '  ')
  for package in $(list_packages "$@"); do
    [[ $installed == *" $package "* ]] || missing+=("$package")
  done
  ((${#missing[@]} > 0)) || return 0

  echo "Installing ${missing[*]}"
  if ((EUID != 0)); then
    if ! command -v sudo > /dev/null; then
      echo "sudo is not installed. As root, run: apt-get update && apt-get install ${missing[*]}"
      return 1
    fi
    privileged=(sudo)
  fi
  "${privileged[@]}" apt-get update --quiet
  "${privileged[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get install --quiet --yes --no-install-recommends --no-remove "${missing[@]}" < /dev/null
}

# Prints one job per core, but at most one per 1.5 GiB of available memory. RIDGELINE_JOBS overrides it.
get_job_count() {
  local memory_kib limit_bytes job_count core_count
  memory_kib=$(awk '$1 == "MemAvailable:" {print $2}' /proc/meminfo)
  # /proc/meminfo does not show a container's limit.
  limit_bytes=$(cat /sys/fs/cgroup/memory.max 2> /dev/null || true)
  if [[ $limit_bytes =~ ^[0-9]+$ ]] && ((limit_bytes / 1024 < memory_kib)); then memory_kib=$((limit_bytes / 1024)); fi
  job_count=$((memory_kib / (1536 * 1024)))
  core_count=$(nproc)
  echo "${RIDGELINE_JOBS:-$((job_count < 1 ? 1 : job_count < core_count ? job_count : core_count))}"
}

# Usage: build_target DIRECTORY TARGET [NAME:TYPE=VALUE]...
# Configures a release build unless DIRECTORY already has these CMake settings. Prints nothing if TARGET is up to date.
build_target() (
  local directory=$1 target=$2 setting
  local settings=(CMAKE_BUILD_TYPE:STRING=Release "${@:3}")
  # With relative paths, ccache shares objects between checkouts.
  export CCACHE_BASEDIR=$PWD
  mkdir -p "$directory"
  # Several runs may start at once.
  exec 9> "$directory/.lock"
  flock 9
  if [[ ! -f $directory/build.ninja ]]; then
    cmake -S . -B "$directory" -G Ninja --log-level=WARNING -DRIDGELINE_BUILD_TESTS=OFF "${settings[@]/#/-D}"
  fi
  for setting in "${settings[@]}"; do
    grep --quiet --line-regexp "$setting" "$directory/CMakeCache.txt" ||
      cmake -S . -B "$directory" --log-level=WARNING "${settings[@]/#/-D}"
  done
  ninja -C "$directory" -j "$(get_job_count)" "$target" |
    sed --unbuffered --regexp-extended '/^ninja: (Entering directory|no work to do)|Re-checking globbed directories/d'
)

# Prints the settings of build_target for a Debian package, one per line: Debian's hardening flags.
list_package_settings() (
  # Without the flags that name this directory, ccache can share the objects between checkouts.
  export DEB_BUILD_MAINT_OPTIONS="hardening=+all reproducible=-fixfilepath,-fixdebugpath" DEB_CXXFLAGS_MAINT_STRIP="-g -O2"
  echo "CMAKE_CXX_FLAGS:STRING=$(dpkg-buildflags --get CPPFLAGS) $(dpkg-buildflags --get CXXFLAGS)"
  echo "CMAKE_EXE_LINKER_FLAGS:STRING=$(dpkg-buildflags --get LDFLAGS)"
)

# Usage: install_npm_packages [DIRECTORY]
# Installs the packages of web/, or of DIRECTORY, unless they match package-lock.json.
install_npm_packages() (
  cd "${1:-web}" || return
  exec 9< package.json
  flock 9
  [[ node_modules/.package-lock.json -nt package-lock.json ]] || npm ci --ignore-scripts --no-audit --no-fund
)

# Usage: build_console DIRECTORY
# Bundles web/ into DIRECTORY/share/ridgeline/console, where the programs in DIRECTORY/bin look for it.
build_console() {
  local output_directory
  output_directory=$(realpath --canonicalize-missing "$1/share/ridgeline/console")
  if [[ -f $output_directory/licenses.txt ]] &&
    [[ -z $(find web/src web/*.js* -newer "$output_directory/licenses.txt" -print -quit) ]]; then
    return
  fi
  install_npm_packages
  npm --prefix web run --silent build -- "$output_directory"
}

# Debian lacks MediaMTX. Without micromamba, its test is skipped.
install_mediamtx() {
  if [[ -x build/mediamtx/bin/mediamtx ]] || ! command -v micromamba > /dev/null; then return; fi
  micromamba create --yes --quiet --prefix "$PWD/build/mediamtx" --channel conda-forge mediamtx
}

# Usage: build_and_test DIRECTORY ON|OFF [CTEST_ARGUMENT]...
# The second argument turns the sanitizers on or off.
build_and_test() {
  install_packages product test
  install_mediamtx
  build_target "$1" all RIDGELINE_BUILD_TESTS:BOOL=ON "RIDGELINE_SANITIZE:BOOL=$2"
  ctest --test-dir "$1" --parallel "$(get_job_count)" --output-on-failure --no-tests=error --timeout 900 "${@:3}"
}

# Runs the console's linters, its unit tests, and its tests in Chromium against the programs in build/.
test_console() {
  install_packages product test
  build_target build src/apps/all RIDGELINE_SANITIZE:BOOL=OFF
  install_npm_packages
  build_console build
  local script
  for script in lint test test:browser; do npm --prefix web run --silent "$script"; done
  install_npm_packages detector
  for script in lint test; do npm --prefix detector run --silent "$script"; done
}
