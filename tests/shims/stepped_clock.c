// Preloaded into an agent, this steps the clock by which it judges certificates, by as many days as
// the link $CLOCK_STEP names.

#include <stdlib.h>
#include <time.h>
#include <unistd.h>

time_t time(time_t* also) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  char days[16] = "";
  if (readlink(getenv("CLOCK_STEP"), days, sizeof days - 1) > 0) now.tv_sec += atol(days) * 86400;
  if (also != NULL) *also = now.tv_sec;
  return now.tv_sec;
}
