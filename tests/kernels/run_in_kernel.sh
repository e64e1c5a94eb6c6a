#!/usr/bin/env bash
# Runs a command under another Linux kernel, in an emulated machine that sees this machine's files read-only.
# Needs root, qemu-system-x86, busybox-static, cpio and kmod.
#
#   apt-get download linux-image-6.1.0-61-amd64-unsigned
#   tests/kernels/run_in_kernel.sh linux-image-*.deb python3 -m pytest -p no:cacheprovider tests/cluster/test_kernel_*.py
set -euo pipefail

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
dpkg-deb --extract "$1" "$work_directory/package"
version=$(basename "$work_directory"/package/lib/modules/*)
depmod --basedir "$work_directory/package" "$version"

initramfs=$work_directory/initramfs
mkdir -p "$initramfs"/{bin,root}
cp /bin/busybox "$initramfs/bin"
modprobe --dirname "$work_directory/package" --set-version "$version" --show-depends --all \
  virtio_pci virtio_blk 9pnet_virtio 9p crc32c_generic ext4 fuse overlay | awk '$1 == "insmod" && !seen[$2]++ { print $2 }' |
  while read -r module; do
    xz --decompress --stdout --force "$module" >"$initramfs/$(basename "$module" .xz)"
    echo "busybox insmod /$(basename "$module" .xz)"
  done >"$work_directory/load_modules"
cat >"$initramfs/init" <<END
#!/bin/busybox sh
$(cat "$work_directory/load_modules")
busybox mount -t 9p -o ro,trans=virtio,cache=loose,msize=1048576 host /root
busybox mount -t proc proc /root/proc
busybox mount -t sysfs sysfs /root/sys
busybox mount -t devtmpfs devtmpfs /root/dev
busybox mkdir /root/dev/shm
busybox mount -t ext4 /root/dev/vda /root/tmp
busybox chmod 1777 /root/tmp
busybox ip link set lo up
busybox cp /command /root/tmp/command
exec busybox switch_root /root /bin/bash -c 'bash /tmp/command; echo "exit status \$?"; exec /bin/busybox poweroff -f'
END
chmod +x "$initramfs/init"
printf 'export PATH=/usr/sbin:/usr/bin PYTHONDONTWRITEBYTECODE=1; cd %q && %s\n' "$PWD" "$(printf '%q ' "${@:2}")" \
  >"$initramfs/command"
(cd "$initramfs" && find . | cpio --quiet --create --format=newc) >"$work_directory/initramfs.cpio"

truncate --size 20G "$work_directory/disk"
mkfs.ext4 -q "$work_directory/disk"
qemu-system-x86_64 -cpu max -smp "${CORE_COUNT:-4}" -m 6G -nographic -no-reboot -nic none \
  -kernel "$work_directory/package/boot/vmlinuz-$version" -initrd "$work_directory/initramfs.cpio" \
  -append 'console=ttyS0 quiet panic=-1 mitigations=off' \
  -drive "file=$work_directory/disk,format=raw,if=virtio,cache=unsafe" \
  -virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap </dev/null |
  tee "$work_directory/console"
grep -q '^exit status 0' "$work_directory/console"
