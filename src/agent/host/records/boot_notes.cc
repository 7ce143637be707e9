#include "agent/host/records/boot_notes.h"

#include "daemon/log.h"
#include "os/poll_until.h"

namespace pageferry {

void BootNotes::write(const std::string& vm, std::function<Result<>()> note) {
  const Result<> written = note();
  if (written) return;
  log::warn("cannot note a boot yet", {{"vm", vm}, {"error", written.error().message}});
  retries_.spawn([this, note = std::move(note)] {
    poll_until(kNever, 100ms, [&] { return is_stopping_ || note(); });
  });
}

}  // namespace pageferry
