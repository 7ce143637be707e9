// Preloaded into an agent. A keeper does not get to its main() while $HOLD_KEEPER_WHILE exists.
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

__attribute__((constructor)) static void hold(int count, char** words) {
  const char* file = getenv("HOLD_KEEPER_WHILE");
  if (count == 0 || file == NULL || strcmp(words[0], "pf-keeper") != 0) return;
  while (access(file, F_OK) == 0) usleep(10000);
}
