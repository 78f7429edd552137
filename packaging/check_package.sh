#!/usr/bin/env bash
# Builds the host's packages from a clone of HEAD, and checks them and `cmake --install` once that clone is deleted.
# Installs nothing on this system but the tools that it needs.
set -euo pipefail

cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.."
# shellcheck source=tools/build.sh
source tools/build.sh
install_packages package-check

work_directory=$(mktemp --directory)
demo_process=
trap '[[ -z $demo_process ]] || kill "$demo_process" || true; wait; rm -rf "$work_directory"' EXIT

# Usage: check_demo PREFIX
check_demo() {
  local program=$1/bin/ridgeline deadline=$((SECONDS + 180)) url
  cd "$(mktemp --directory --tmpdir="$work_directory")"
  env --unset=DISPLAY --unset=WAYLAND_DISPLAY "$program" demo --cameras 2 > demo.log 2>&1 &
  demo_process=$!
  until "$program" export 0 footage.mp4 --last-s 3 --force --endpoints out/demo/endpoints.json > export.log 2>&1; do
    if ((SECONDS > deadline)) || ! kill -0 "$demo_process"; then
      cat demo.log export.log
      return 1
    fi
    sleep 1
  done
  ffmpeg -nostdin -v error -xerror -i footage.mp4 -f null -
  url=$(jq --raw-output '.gateways[0]' out/demo/endpoints.json)
  curl --silent --show-error --fail --noproxy '*' "$url/" | cmp - "$1/share/ridgeline/console/index.html"
  kill "$demo_process"
  wait "$demo_process"
  demo_process=
  echo "The demo in $1 saved video and served the console."
}

git clone --quiet "file://$PWD" "$work_directory/clone"
cd "$work_directory"
mv "$(clone/packaging/build_package.sh)" ridgeline.deb
cmake --install clone/build-package --prefix "$work_directory/prefix" > /dev/null
clone/packaging/build_node_packages.sh "$(dpkg --print-architecture)" | xargs mv --target-directory=.
rm -rf clone

lintian --allow-root --fail-on error,warning --tag-display-limit 0 ./*.deb
dpkg-deb --extract ridgeline.deb root
for role in camera relay; do
  # A file that both packages have would keep a relay and a camera node from sharing a host.
  dpkg-deb --fsys-tarfile "ridgeline-$role"_*.deb | tar --extract --keep-old-files --one-top-level=hilltop
  cmp {root,hilltop}"/usr/lib/systemd/system/ridgeline-$role@.service"
  "hilltop/usr/bin/ridgeline-$role" --version
done
for role in camera relay gateway archive; do
  # These units name programs that exist. The package's differ only in the prefix.
  unit=lib/systemd/system/ridgeline-$role@.service
  sed "s|$work_directory/prefix/|/usr/|" "prefix/$unit" | cmp - "root/usr/$unit"
  # `verify` reports an unknown key but still exits with status 0.
  findings=$(systemd-analyze verify --man=no --recursive-errors=no "prefix/$unit" 2>&1) || findings+=" (failed)"
  [[ -z $findings ]] || { echo "$findings" && exit 1; }
  systemd-analyze security --offline=yes --threshold=20 "prefix/$unit" | tail -1
done
check_demo "$work_directory/root/usr"
check_demo "$work_directory/prefix"
