#!/usr/bin/env bash
# create_guest.sh ARCHITECTURE DIRECTORY  writes `kernel`, `initrd` and `root/` of a Debian system with systemd, a root
# shell on its serial port, and the dependencies of that architecture's packages in dist/. DIRECTORY is absolute.
set -euo pipefail

cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../.."
# shellcheck source=tools/cross.sh
source tools/cross.sh
architecture=$1 directory=$2 root=$2/root
declare -A kernels=([arm64]=linux-image-cloud-arm64 [armhf]=linux-image-armmp)

download_packages "$architecture" "$directory/apt" '?essential' busybox-static systemd-sysv "${kernels[$architecture]}" \
  ./dist/*_"$architecture".deb
mkdir -p "$root"/{usr/{bin,lib,sbin},var/lib/dpkg/{info,updates}} "$directory"/initrd.d/{bin,dev,root}
ln --symbolic --relative "$root"/usr/{bin,lib,sbin} "$root"
# The host cannot run these packages' scripts, and they would take the guest minutes. It needs only their files.
for archive in "$directory"/apt/archives/*.deb; do
  dpkg-deb --fsys-tarfile "$archive" | tar --extract --keep-directory-symlink --no-same-owner --directory "$root"
  printf '%s\nStatus: install ok installed\n\n' "$(dpkg-deb --field "$archive" | grep -v ^Multi-Arch:)"
  touch "$root/var/lib/dpkg/info/$(dpkg-deb --field "$archive" Package).list"
done > "$root/var/lib/dpkg/status"
cp "$root/usr/share/base-passwd/passwd.master" "$root/etc/passwd"
cp "$root/usr/share/base-passwd/group.master" "$root/etc/group"
systemd-id128 new > "$root/etc/machine-id"

cd "$directory"
mv root/boot/vmlinuz-* kernel
cp root/usr/bin/busybox initrd.d/bin/
modules="virtio_ring virtio virtio_mmio virtio_blk failover net_failover virtio_net crc16 mbcache jbd2 crc32c_generic ext4"
for module in $modules; do find root/usr/lib/modules -name "$module.ko" -exec cp {} initrd.d/ \;; done
cat > initrd.d/init << END
#!/bin/busybox sh
busybox mount -t devtmpfs dev /dev
for module in $modules; do [ ! -e \$module.ko ] || busybox insmod \$module.ko; done
until busybox mount -t ext4 /dev/vda /root; do busybox sleep 1; done
exec busybox switch_root /root /lib/systemd/systemd
END
chmod +x initrd.d/init
(cd initrd.d && find . | cpio --create --format=newc --quiet) > initrd
rm -r apt initrd.d root/usr/lib/modules

units=root/etc/systemd/system
mkdir -p "$units/multi-user.target.wants" "$units/ridgeline-.service.d"
ln --symbolic /dev/null "$units/serial-getty@ttyAMA0.service"
ln --symbolic ../shell.service "$units/multi-user.target.wants/"
cat > "$units/shell.service" << END
[Service]
ExecStart=/bin/sh -c 'ldconfig; stty -echo -onlcr; echo SHELL_STARTED; PS1= exec /bin/sh'
StandardInput=tty
TTYPath=/dev/ttyAMA0
END
# A filtered system call then kills the node, where the package's unit lets it fail unnoticed.
printf '[Service]\nSystemCallErrorNumber=\n' > "$units/ridgeline-.service.d/filter.conf"
