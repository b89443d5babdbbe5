#!/busybox sh
# shellcheck shell=sh
# The guest's first process. It mounts what a job needs, runs $CASE, and turns the guest off.
/busybox mount -t proc proc /proc
/busybox mount -t sysfs sysfs /sys
/busybox mount -t devtmpfs devtmpfs /dev
/busybox mkdir /dev/shm
/busybox ln -s /proc/self/fd /dev/fd
for folder in /dev/shm /tmp; do /busybox mount -t tmpfs tmpfs "$folder"; done
while read -r module; do /busybox insmod "/modules/$module"; done </modules/order
/busybox mount -t 9p -o trans=virtio,version=9p2000.L,ro,cache=loose,msize=512000 host /host
/busybox mount --bind /host/usr /usr
/busybox hostname guest
/busybox dmesg -n 1

export PACKAGES="$BUILD/guest/packages" HOME=/tmp
export PATH="$BUILD/bin:/usr/sbin:/usr/bin:$PACKAGES/usr/sbin:$PACKAGES/sbin"
ip link set lo up
cd "${CASE%/*}" && bash -euo pipefail "$CASE" </dev/null && echo "The case passed"
/busybox poweroff -f
