/* Makes the file $TROUBLE_WHILE once QEMU's adapter has saved the VM. See troubled_storage.c. */
#include "../../lab/rig/troubled_storage.c"

void pageferry_state_keep(void* state, int keeps) {
  REAL(pageferry_state_keep)(state, keeps);
  close(creat(getenv("TROUBLE_WHILE"), 0644));
}
