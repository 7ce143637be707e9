#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "agent/libvirt/domains.h"
#include "agent/libvirt/order_file.h"
#include "base/synchronized.h"
#include "base/units.h"
#include "pageferry/v1/agent.pb.h"

namespace pageferry {

// One run of `libvirt.migrate_command`. libvirt then has pageferry or QEMU move the memory, so a
// migration of the agent's own may come of it or not. Any thread may use it.
class OrderedMove {
 public:
  // `domains` tells whether the domain is still here when the command exits. `dir` gets its file.
  static Result<OrderedMove> start(std::span<const std::string> command, const v1::Vm& domain,
                                   const v1::MigrateRequest& request,
                                   std::shared_ptr<Domains> domains,
                                   const std::filesystem::path& dir);
  // Follows one that an earlier agent started. Only its file can tell that it has succeeded.
  static OrderedMove adopt(OrderFile file, std::shared_ptr<Domains> domains);

  const std::string& id() const { return order_.id(); }
  const std::string& vm() const { return order_.vm(); }
  bool is_running() const { return !exit(); }
  // For one that has ended, and that the next agent need not know of.
  void forget() const { file_.forget(); }

  // The migration that it led to may go to another host from now on.
  void note_redirected() {
    is_redirected_ = true;
    file_.note_redirected();
  }

  // Whether that migration of the domain began while the command ran.
  bool led_to(const v1::Migration& migration) const;
  // Tells of the move as one migration: the one that it led to, or else one with this move's id.
  // That does not end before the command has, since libvirt may still go on with QEMU's own.
  v1::Migration status(const v1::Migration* ours) const;
  // For one that has led only to one of Attempts.
  v1::Migration status_with(const v1::Migration& attempt) const;

 private:
  struct Exit {
    int64_t unix_ms = 0;
    v1::Outcome outcome = v1::OUTCOME_UNSPECIFIED;
    std::string reason;
    bool may_have_failed = false;    // The command.
    bool was_never_offered = false;  // Only for a domain that has moved.
  };

  static Exit judge(const std::optional<std::string>& failure, Result<bool> is_here);
  static Exit moved_by_qemu(int64_t unix_ms);
  static void close(const OrderFile& file, const Exit& exit);
  Exit judge_adopted() const;
  std::optional<Exit> exit() const;

  v1::Migration order_;
  std::shared_ptr<Synchronized<std::optional<Exit>>> exit_;
  bool is_redirected_ = false;
  OrderFile file_;
  std::shared_ptr<Domains> domains_;  // Only if it was adopted.
};

}  // namespace pageferry
