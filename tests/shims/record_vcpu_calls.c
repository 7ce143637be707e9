// Preloaded into QEMU, this acts while the file $RECORD_VCPU_CALLS exists. It appends a line for
// each call to KVM that has ended: the vCPU or -1, the request, whether the vCPU's own thread has
// made it, whether it has met another, and its argument in hex. While the file $MEET exists, too,
// vCPU 1 waits in each call that shared rounds have until vCPU 2 has come to the same call.
// And the adapter's command to save or load then waits until every vCPU's thread is parked.

#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/futex.h>
#include <linux/kvm.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kMostFiles = 1024, kMostBytes = 16384, kMeetingMs = 20000 };

static struct {
  int vcpu;
  pid_t thread;
} files[kMostFiles];
static atomic_int arrivals[2][256];

static int has_met(int vcpu, unsigned request) {
  if (request != (unsigned)KVM_GET_REGS && request != KVM_SET_REGS && request != KVM_SET_LAPIC)
    return 0;
  if ((vcpu != 1 && vcpu != 2) || access(getenv("MEET"), F_OK) != 0) return 0;
  int number = _IOC_NR(request), count = ++arrivals[vcpu - 1][number];
  for (int ms = 0; ms < kMeetingMs && arrivals[1][number] < count; ++ms) usleep(1000);
  return arrivals[1][number] >= count;
}

// As ParkedThreads::sleep() does. A wait for a mutex or a condition has other arguments.
static int is_parked(pid_t thread) {
  enum { kAsleep = 3 };
  char path[64];
  sprintf(path, "/proc/self/task/%d/syscall", thread);
  FILE* file = fopen(path, "re");
  if (file == NULL) return 0;
  unsigned call = 0, operation = 0, value = 0;
  int words = fscanf(file, "%u %*s %x %x", &call, &operation, &value);
  fclose(file);
  return words == 3 && call == SYS_futex && operation == FUTEX_WAIT_PRIVATE && value == kAsleep;
}

ssize_t sendmsg(int socket, const struct msghdr* message, int flags) {
  const struct iovec* text = message->msg_iovlen > 0 ? message->msg_iov : NULL;
  if (text != NULL && memmem(text->iov_base, text->iov_len, "\"uri\"", 5) != NULL &&
      access(getenv("MEET"), F_OK) == 0) {
    for (int fd = 0, ms = 0; fd < kMostFiles; ++fd) {
      for (; files[fd].thread != 0 && !is_parked(files[fd].thread) && ms < kMeetingMs; ++ms)
        usleep(1000);
    }
  }
  return syscall(SYS_sendmsg, socket, message, flags);
}

static size_t size_of(unsigned request, const void* argument) {
  if (request != (unsigned)KVM_GET_MSRS && request != KVM_SET_MSRS) return _IOC_SIZE(request);
  const struct kvm_msrs* list = argument;
  return sizeof *list + list->nmsrs * sizeof list->entries[0];
}

int ioctl(int fd, unsigned long wide_request, ...) {
  va_list arguments;
  va_start(arguments, wide_request);
  unsigned char* argument = va_arg(arguments, unsigned char*);
  va_end(arguments);
  unsigned request = wide_request;
  int is_kvms = _IOC_TYPE(request) == KVMIO && request != KVM_RUN && fd < kMostFiles;
  int log = is_kvms ? open(getenv("RECORD_VCPU_CALLS"), O_WRONLY | O_APPEND | O_CLOEXEC) : -1;
  int vcpu = log >= 0 && files[fd].thread != 0 ? files[fd].vcpu : -1;
  int met = has_met(vcpu, request);
  int result = syscall(SYS_ioctl, fd, wide_request, argument);
  if (request == KVM_CREATE_VCPU && result >= 0 && result < kMostFiles) {
    files[result].vcpu = (int)(long)argument;
    files[result].thread = gettid();
  }
  if (log < 0) return result;
  char line[2 * kMostBytes + 64];
  int length = sprintf(line, "%d %u %d %d x", vcpu, request, files[fd].thread == gettid(), met);
  size_t size = vcpu >= 0 || request == KVM_GET_DIRTY_LOG ? size_of(request, argument) : 0;
  for (size_t i = 0; i < size && i < kMostBytes; ++i)
    length += sprintf(line + length, "%02x", argument[i]);
  line[length++] = '\n';
  if (write(log, line, length) != length) abort();
  close(log);
  return result;
}
