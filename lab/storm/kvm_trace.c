// Preloaded into a QEMU, under any mover. It notes each ioctl of KVM and each line of a monitor,
// with their times, in a file in $KVM_TRACE. pause.py reads that.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/kvm.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { kRecords = 1 << 17, kMostFiles = 4096 };

struct Record {
  uint64_t began, ended;
  int32_t thread, fd;
  uint64_t request;  // 0 for a monitor's line.
  char text[64];
};

static struct Record* records;
static uint64_t count;
static const struct kvm_run* vcpus[kMostFiles];
static __thread int thread __attribute__((tls_model("initial-exec")));

static uint64_t now(void) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  return time.tv_sec * 1000000000ULL + time.tv_nsec;
}

__attribute__((constructor)) static void start(void) {
  const char* folder = getenv("KVM_TRACE");
  char path[512] = "";
  if (!folder || readlink("/proc/self/exe", path, sizeof path - 1) < 0) return;
  if (!strstr(path, "qemu-system")) return;
  snprintf(path, sizeof path, "%s/%lu", folder, now());
  int fd = open(path, O_RDWR | O_CREAT | O_CLOEXEC, 0666);
  size_t bytes = kRecords * sizeof *records;
  if (fd < 0 || ftruncate(fd, bytes) != 0) return;
  void* map = mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  close(fd);
  if (map != MAP_FAILED) records = memset(map, 0, bytes);
}

static struct Record* begin(int fd, uint64_t request) {
  struct Record* record = records + __atomic_fetch_add(&count, 1, __ATOMIC_RELAXED) % kRecords;
  if (!thread) thread = gettid();
  *record = (struct Record){now(), 0, thread, fd, request, ""};
  return record;
}

int ioctl(int fd, unsigned long request, ...) {
  va_list arguments;
  va_start(arguments, request);
  void* argument = va_arg(arguments, void*);
  va_end(arguments);
  // A vCPU that has been kicked calls KVM_RUN once without entering the guest.
  int stays_out = request == KVM_RUN && fd < kMostFiles && vcpus[fd] && vcpus[fd]->immediate_exit;
  if (!records || _IOC_TYPE(request) != KVMIO || stays_out)
    return syscall(SYS_ioctl, fd, request, argument);
  struct Record* record = begin(fd, request & 0xffffffff);
  struct Record own = *record;
  int result = syscall(SYS_ioctl, fd, request, argument);
  own.ended = now();
  if (own.request == KVM_GET_CLOCK || own.request == KVM_SET_CLOCK)
    snprintf(own.text, sizeof own.text, "%llu", ((const struct kvm_clock_data*)argument)->clock);
  if (request == KVM_CREATE_VCPU && result >= 0 && result < kMostFiles) {
    void* map = mmap(0, sizeof **vcpus, PROT_READ, MAP_SHARED, result, 0);
    if (map != MAP_FAILED) vcpus[result] = map;
  }
  // A vCPU may have run for so long that its record has been used again.
  *(record->began == own.began ? record : begin(0, 0)) = own;
  return result;
}

ssize_t sendmsg(int fd, const struct msghdr* message, int flags) {
  const char* text = message->msg_iovlen == 1 ? message->msg_iov->iov_base : 0;
  size_t length = text ? message->msg_iov->iov_len : 0;
  if (records && length > 2 && text[0] == '{' && text[1] == '"') {
    struct Record* record = begin(fd, 0);
    const char* from = memmem(text, length, "\"event\"", 7);
    if (!from) from = memmem(text, length, "\"execute\"", 9);
    if (!from) from = text;
    length -= from - text;
    memcpy(record->text, from, length < sizeof record->text ? length : sizeof record->text);
    record->ended = record->began;
  }
  return syscall(SYS_sendmsg, fd, message, flags);
}
