#!/usr/bin/env bash
# Boots Debian's kernel under QEMU, with no network card, and runs CASE.sh of this folder in it.
#   tests/guest/boot.sh BUILD CASE
# The guest sees this machine's files read-only, and only the guest loads modules. The kernel and the
# NFS server are unpacked in BUILD/guest, and not installed. OTHER_UCX names another UCX's folder.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
build=$(realpath "$1")
case=$2
mkdir -p "$build/guest" && cd "$build/guest"

unpack_packages() {
  local kernel package
  kernel=$(apt-cache depends linux-image-amd64 | awk '/Depends: linux-image/ { print $2 }')
  apt-get download -qq "$kernel" nfs-common nfs-kernel-server rpcbind libwrap0 libnfsidmap1 \
    '^libevent-core-2'
  for package in *.deb; do dpkg -x "$package" packages && rm "$package"; done
  find packages -name '*.ko.xz' -exec xz -d {} +
  busybox depmod -b packages "${kernel#linux-image-}"
}

make_initrd() {
  local folder module
  mkdir -p root/{modules,etc,host,usr,proc,sys,dev,tmp,run,home,var/run,var/tmp}
  for folder in bin sbin lib lib64; do ln -sfn "usr/$folder" "root/$folder"; done
  cp /bin/busybox root/
  cp "$here/init.sh" root/init
  # What it takes to mount this machine's files, in the order of loading. A kernel may have some built in.
  for module in virtio_ring virtio virtio_pci_{legacy,modern}_dev virtio_pci netfs fscache 9pnet \
    9pnet_virtio 9p; do
    find packages -name "$module.ko" -exec cp {} root/modules/ ';' -printf '%f\n'
  done >root/modules/order
  cp -a /etc/{ld.so.cache,libibverbs.d,alternatives,netconfig,services,protocols} root/etc/
  printf '%s\n' root:x:0:0::/tmp:/bin/bash _rpc:x:100:100::/run/rpcbind:/bin/false >root/etc/passwd
  echo '127.0.0.1 localhost guest' >root/etc/hosts
  (cd root && find . | cpio -o -H newc --quiet) >initrd
}

[[ -d packages ]] || unpack_packages
make_initrd
timeout 900 qemu-system-x86_64 -accel tcg,thread=multi -cpu Westmere -smp 2 -m 3072 -nic none \
  -display none -monitor none -serial stdio -no-reboot -kernel packages/boot/vmlinuz-* -initrd initrd \
  -virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap \
  -append "console=ttyS0 quiet panic=-1 mitigations=off CASE=/host$here/$case.sh BUILD=/host$build \
    ${OTHER_UCX:+OTHER_UCX=/host$OTHER_UCX}" </dev/null | tee "$case.log"
grep -q '^The case passed' "$case.log"
