#pragma once

#include <map>
#include <memory>
#include <thread>

#include "agent/api/control.h"
#include "agent/libvirt/domains.h"
#include "base/mutex.h"
#include "os/wait.h"

namespace pageferry {

// Has a domain's manager order postcopy when precopy has done what it can, by running
// `libvirt.postcopy_command`. The migration itself changes only when that order comes through
// libvirt, so a command that fails or hangs leaves precopy going on. Any thread may use this.
class PostcopyOrders {
 public:
  // `dir` gets a file for each move whose postcopy has been asked for, which the next agent heeds.
  PostcopyOrders(Control& agent, std::vector<std::string> command, std::shared_ptr<Domains> domains,
                 std::filesystem::path dir);
  ~PostcopyOrders();

  // An operator or a deadline wants it now. `move` is a domain's, in precopy at this source.
  Result<> ask_for(const v1::Migration& move);
  // Whether anybody has, or the command has been run for that move.
  bool is_wanted(const v1::Migration& move);
  // What stands between such a move and postcopy, if anything does.
  std::string note_for(const v1::Migration& move);

 private:
  // One run of the command.
  struct Run {
    pid_t id = 0;
    Fd process;
    Instant began = now();
    Synchronized<std::optional<Result<>>> result;
  };
  struct Order {
    Instant made = now();
    bool has_been_due = false;
    std::shared_ptr<Run> run;
    std::string last_result;
    Instant next_try;
    Duration rest{};
  };

  Result<> check_can_order(const v1::Migration& move) const;
  std::filesystem::path request_for(const v1::Migration& move) const;
  bool is_asked_for(const v1::Migration& move) const;
  void drop_spent_requests() const;
  void serve(const std::stop_token& stop);
  bool look();
  bool is_time_for(const v1::Migration& move);
  std::shared_ptr<Run> start(const v1::Vm& domain);
  Result<> start(const v1::Vm& domain, const std::shared_ptr<Run>& run);
  void drop_all_but(const std::vector<std::string>& ids, Instant listed);

  Control& agent_;
  const std::vector<std::string> command_;
  const std::shared_ptr<Domains> domains_;
  const std::filesystem::path dir_;
  const EventFd bell_;
  CheckedMutex mutex_;
  std::map<std::string, Order> orders_ PF_GUARDED_BY(mutex_);  // By migration.
  std::jthread thread_;
};

}  // namespace pageferry
