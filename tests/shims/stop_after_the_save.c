/* Stops a QEMU once its adapter has saved the VM, and before the fence has marked that state. */
#include <signal.h>

void pageferry_state_keep(void* state, int keeps) {
  if (keeps == 1) raise(SIGSTOP);
}
