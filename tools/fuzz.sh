#!/usr/bin/env bash
# tools/fuzz.sh [SECONDS [TARGET]...]  builds the fuzz targets of tests/fuzz, and runs the given ones, or all, for
# SECONDS each (default 20). Corpora, logs and failing inputs stay in build-fuzz/runs/TARGET.
set -euo pipefail

cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.."
# shellcheck source=tools/build.sh
source tools/build.sh

# Usage: run_target SECONDS TARGET
run_target() {
  local directory=build-fuzz/runs/$2
  mkdir -p "$directory/corpus"
  if ! "build-fuzz/bin/$2_fuzzer" -max_total_time="$1" -timeout=30 -max_len=1500 -len_control=0 -print_funcs=0 -artifact_prefix="$directory/" \
    "$directory/corpus" &> "$directory/log"; then
    grep --invert-match '^#' "$directory/log" | tail -n 80
    echo "$2 failed. To repeat it: build-fuzz/bin/$2_fuzzer FILE"
    return 1
  fi
  awk -v target="$2" '$2 == "DONE" {print target ": " substr($1, 2) " executions, " $4 " edges"}' "$directory/log"
}

duration_s=${1:-20}
if [[ ! $duration_s =~ ^[1-9][0-9]*$ ]]; then
  echo "SECONDS must be a positive integer, got \"$duration_s\"" >&2
  exit 2
fi
targets=("${@:2}")
((${#targets[@]} > 0)) || mapfile -t targets < <(basename --suffix=_fuzzer.cpp tests/fuzz/*_fuzzer.cpp)

install_packages product test fuzz
CXX=clang++-16 CXXFLAGS=-fsanitize=fuzzer-no-link build_target build-fuzz fuzzers RIDGELINE_BUILD_TESTS:BOOL=ON \
  RIDGELINE_SANITIZE:BOOL=ON RIDGELINE_FUZZ:BOOL=ON
export -f run_target
export ASAN_SYMBOLIZER_PATH=/usr/bin/llvm-symbolizer-16 UBSAN_OPTIONS=print_stacktrace=1
printf '%s\n' "${targets[@]}" | xargs --max-args=1 --max-procs="$(get_job_count)" bash -c 'run_target "$@"' _ "$duration_s"
