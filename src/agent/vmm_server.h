#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <thread>

#include "agent/boot_guard/boots.h"
#include "agent/dispatcher.h"
#include "agent/migration/farewells.h"
#include "agent/pick_up_order.h"
#include "os/unix_listener.h"

namespace pageferry {

// Takes the calls of VMMs and keepers, each on a thread, and picks up the migrations whose ledgers
// they bring.
class VmmServer {
 public:
  VmmServer(UnixListener listener, Host& host, const Authenticator& authenticator, Roster& roster,
            Attendance& attendance, Stores& stores, Listing& listing, Dispatcher& dispatcher,
            Farewells& farewells, Boots& boots)
      : vmm_listener_(std::move(listener)),
        host_(host),
        authenticator_(authenticator),
        roster_(roster),
        attendance_(attendance),
        stores_(stores),
        listing_(listing),
        dispatcher_(dispatcher),
        farewells_(farewells),
        boots_(boots) {}

  void start_accepting() { vmm_acceptor_ = std::jthread(&VmmServer::accept_vmms, this); }
  void stop_accepting();
  // Hangs up on every VMM, and waits for their threads.
  void close_all();

 private:
  void accept_vmms();
  void serve_vmm(Fd socket);
  Result<> attach(const Vm& vm);
  void await_turn(const LedgerFile& file);
  Result<> check_room_for_idle(const Vm& vm);
  void serve_keeper(const Vm& vm);
  Result<> adopt_kept(const Vm& vm);
  void tell_of_namesakes(const VmmSession& vmm);

  const UnixListener vmm_listener_;
  Host& host_;
  const Authenticator& authenticator_;
  Roster& roster_;
  Attendance& attendance_;
  Stores& stores_;
  Listing& listing_;
  Dispatcher& dispatcher_;
  Farewells& farewells_;
  Boots& boots_;

  PickUpOrder pick_up_order_{now(), host_.config.local.reattach_time};
  std::array<std::mutex, 4093> attach_mutexes_;  // By pid, so that few VMMs wait for one another.
  // By migration, whose VMM may have called just before it died, and whose keeper then calls too.
  std::array<std::mutex, 61> pick_up_mutexes_;
  std::atomic<size_t> silent_vmms_ = 0;  // They have connected, and have yet to send Attach.
  EventFd stop_;
  ThreadGroup vmm_threads_;
  std::jthread vmm_acceptor_;
};

}  // namespace pageferry
