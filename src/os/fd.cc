#include "os/fd.h"

#include <unistd.h>

namespace pageferry {

Fd::~Fd() {
  if (fd_ >= 0) ::close(fd_);
}

}  // namespace pageferry
