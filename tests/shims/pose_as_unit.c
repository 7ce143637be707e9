// Preloaded into an agent, this has every process seem to be in the systemd unit $POSE_AS_UNIT.

#include <stdlib.h>
#include <string.h>
#include <sys/types.h>

int sd_pid_get_unit(pid_t process, char** unit) {
  (void)process;
  *unit = strdup(getenv("POSE_AS_UNIT"));
  return 0;
}
