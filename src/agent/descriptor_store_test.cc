#include "agent/descriptor_store.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <cstdlib>

#include "net/listener.h"

namespace pageferry {
namespace {

// Inherits a listener as from systemd, which keeps its own copy open. Exits with 0 if the
// listener's port can be taken once the store has dropped it.
[[noreturn]] void take_the_port_of_an_outdated_listener() {
  const Result<Listener> old = Listener::open(*Endpoint::resolve("127.0.0.1", 0), {});
  const Fd systemds_copy(::fcntl(old->fd(), F_DUPFD, SD_LISTEN_FDS_START + 1));
  ::dup2(systemds_copy.get(), SD_LISTEN_FDS_START);
  ::setenv("LISTEN_PID", std::to_string(::getpid()).c_str(), 1);
  ::setenv("LISTEN_FDS", "1", 1);
  ::setenv("LISTEN_FDNAMES", "outdated", 1);
  ::unsetenv("NOTIFY_SOCKET");
  const DescriptorStore store({});
  std::_Exit(Listener::open(old->endpoint(), {}) ? 0 : 1);
}

TEST(DescriptorStoreDeathTest, AnOutdatedListenerFreesItsPortBeforeSystemdHasClosedIt) {
  EXPECT_EXIT(take_the_port_of_an_outdated_listener(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace pageferry
