// Preloaded into an agent, this makes the first ioctl of a userfaultfd that has the number
// $FAIL_IOCTL fail with ENOMEM, as it does when the kernel cannot allocate a page table. So do all
// later ones for as long as the file $FAIL_WHILE exists.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <linux/userfaultfd.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <unistd.h>

static atomic_flag has_failed = ATOMIC_FLAG_INIT;

int ioctl(int fd, unsigned long request, ...) {
  va_list arguments;
  va_start(arguments, request);
  void* argument = va_arg(arguments, void*);
  va_end(arguments);

  // Bulk maps pages that nobody waits for, and a failure there does no harm.
  int is_spared = request == UFFDIO_CONTINUE && ((struct uffdio_continue*)argument)->mode != 0;
  if (_IOC_TYPE(request) == UFFDIO && _IOC_NR(request) == atoi(getenv("FAIL_IOCTL")) &&
      !is_spared &&
      (!atomic_flag_test_and_set(&has_failed) || access(getenv("FAIL_WHILE"), F_OK) == 0)) {
    errno = ENOMEM;
    return -1;
  }
  int (*next)(int, unsigned long, ...) = dlsym(RTLD_NEXT, "ioctl");
  return next(fd, request, argument);
}
