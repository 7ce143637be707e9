#!/bin/sh
# Makes fresh namespaces look like a host with libvirt and pageferry installed, and holds them.
# usage: host.sh NAME FOLDER BUILD QEMU_UID [PACKAGES]
set -eu
name=$1 folder=$2 build=$3 qemu=$4 packages=${5:-}

hostname "$name"
umount --lazy /sys
mount -t sysfs none /sys

# Devices of its own, so that their permissions are too.
mount -t tmpfs -o mode=755 none "$folder/dev"
cd /dev
for device in null zero full random urandom tty kvm userfaultfd net/tun fd stdin stdout stderr; do
  [ ! -e $device ] || cp -a --parents $device "$folder/dev"
done
cd "$folder/dev"
mkdir pts shm hugepages
mount -t devpts -o ptmxmode=666 none pts
ln -s pts/ptmx ptmx
mount --bind /dev/shm shm
mount -t hugetlbfs -o pagesize=2M none hugepages
for device in kvm userfaultfd; do
  [ ! -e $device ] || { chgrp "$qemu" $device && chmod 660 $device; }
done
cd /
mount --move "$folder/dev" /dev

if [ -n "$packages" ]; then
  mount -t overlay -o "lowerdir=$packages/usr:/usr" none /usr
  # This machine's drivers and modules would not load.
  for modules in /usr/lib/x86_64-linux-gnu/libvirt /usr/lib/x86_64-linux-gnu/qemu; do
    mount --bind "$packages$modules" $modules
  done
fi
mount -t overlay -o "lowerdir=$folder/etc:/etc" none /etc
mount --bind "$folder/etc/libvirt" /etc/libvirt
mount --bind "$folder/etc/pageferry" /etc/pageferry
mount -t tmpfs -o mode=755 none /run
mount --bind --mkdir "$folder" /run/pageferry
# The hook would leave its notes with the agent of a machine that has the package.
[ ! -d /var/lib/pageferry ] || mount -t tmpfs -o mode=755 none /var/lib/pageferry
# The build may lie in a folder that QEMU's user cannot enter.
mount --bind --mkdir "$build" /run/build
for part in lib log cache; do
  mkdir -p "$folder/$part/qemu"
  mount --bind --mkdir "$folder/$part" /var/$part/libvirt
done

touch "$folder/ready"
exec sleep inf
