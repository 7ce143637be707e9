#!/bin/bash
# The measurements of sharing-private-memory.md. It changes KSM and THP for the whole machine.
set -eu
cd "$(mktemp -d)"
if [ ! -e /tmp/kernel ]; then
  apt-get -qq update && apt-get -qq install --no-install-recommends qemu-system-x86 >/dev/null
  apt-get -qq download "$(apt-cache depends linux-image-cloud-amd64 | awk '/Depends/ { print $2 }')"
  dpkg-deb -x ./*.deb . && cp boot/vmlinuz* /tmp/kernel
fi
mm=/sys/kernel/mm
echo madvise >$mm/transparent_hugepage/enabled
echo 20000 >$mm/ksm/pages_to_scan

cc -O2 -o chase -xc - <<'END'
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
int main(int count, char** words) {
  size_t size = 4UL << 30, at = 1;
  int fd = *words[1] == 'm' ? memfd_create("", 0) : -1;
  if (*words[1] == 'f') fd = open("huge", O_TMPFILE | O_RDWR, 0600);
  if (fd >= 0 && ftruncate(fd, size)) return 1;
  size_t* all = mmap(0, size, 3, fd < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED, fd, 0);
  madvise(all, size, MADV_HUGEPAGE);
  memset(all, 1, size);
  clock_t start = clock();
  for (int i = 0; i < 3000000; ++i) at = at * 6364136223846793005 + all[at >> 35];
  printf("%ld ns a read\n", (clock() - start) / 3000);
  return at == 0;
}
END

mount --mkdir -t tmpfs -o size=0,huge=always none huge
for trial in "ram never" "memfd advise" "file,mem-path=$PWD/huge,align=2M,share=on never"; do
  read -r backend setting <<<"$trial"
  echo "$setting" >$mm/transparent_hugepage/shmem_enabled
  echo 2 >$mm/ksm/run
  pids=()
  for n in 1 2 3 4; do
    : >"$n.log"
    qemu-system-x86_64 -nodefaults -display none -m 1G -kernel /tmp/kernel -append console=ttyS0 \
      -object "memory-backend-$backend,id=ram,size=1G" -machine memory-backend=ram \
      -accel tcg,tb-size=16 -serial "file:$n.log" 2>/dev/null &
    pids+=($!)
  done
  for n in 1 2 3 4; do until grep -q 'Kernel panic' "$n.log"; do sleep 0.1; done; done
  awk -v trial="${backend%%,*}" '/^Size:/ { guest = $2 == 1048576 } guest && /^Rss:/ { all += $2 }
    guest && /^(AnonHugePages|ShmemPmdMapped):/ { huge += $2 }
    END { printf "%s: %d of %d MiB huge, ", trial, huge / 1024, all / 1024 }' "/proc/${pids[0]}/smaps"
  echo 1 >$mm/ksm/run && sleep 4
  printf 'KSM saves %d MiB of four, ' $(($(cat $mm/ksm/pages_sharing) / 256))
  echo 0 >$mm/ksm/run
  kill "${pids[@]}" && wait
  echo never >$mm/transparent_hugepage/shmem_enabled # So that its memfd is mapped as QEMU's is.
  ./chase "$backend"
done
