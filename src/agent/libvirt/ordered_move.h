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

ownership::Transfer transfer_of(const v1::Migration& migration);

// One run of `libvirt.migrate_command`. libvirt then has pageferry or QEMU move the memory, so a
// migration of the agent's own may come of it or not. It is open until close(), which does not
// change its copies.
class OrderedMove {
 public:
  // `domains` tells whether the domain is still here when the command exits, and `on_exit` is
  // called after that. `dir` gets its file.
  static Result<OrderedMove> start(std::span<const std::string> command, const v1::Vm& domain,
                                   const v1::MigrateRequest& request,
                                   std::shared_ptr<Domains> domains,
                                   const std::filesystem::path& dir, std::function<void()> on_exit);
  // Follows one that an earlier agent started. Only its file can tell that it has succeeded.
  static OrderedMove adopt(OrderFile file);

  const std::string& id() const { return order_.id(); }
  const std::string& vm() const { return order_.vm(); }
  const OrderFile& file() const { return file_; }
  bool is_open() const { return !ending_; }
  // For one that has ended, and that the next agent need not know of.
  void forget() const { file_.forget(); }

  // The migration that it led to may go to another host from now on.
  void note_redirected() {
    is_redirected_ = true;
    file_.note_redirected();
  }

  struct Exit {
    std::optional<std::string> failure;  // Nothing if it has succeeded, with the domain gone.
    bool may_have_failed = false;        // By its exit status.
  };
  // Nothing while the command may be running.
  std::optional<Exit> exit() const;
  // close() also tells the next agent.
  void end(const Exit& exit, ownership::OrderVerdict verdict, int64_t ended_unix_ms);
  void close(const Exit& exit, ownership::OrderVerdict verdict, int64_t ended_unix_ms);

  // Whether that migration of the domain began while this was open.
  bool led_to(const v1::Migration& migration) const;
  ownership::Order evidence() const;
  // Tells of the move as one migration, given the latest that it has led to, if any. It has the id
  // of the agent's own if that `is_carried`, and else this move's.
  v1::Migration status(const v1::Migration* latest = nullptr, bool is_carried = false) const;

 private:
  struct Ending {
    int64_t unix_ms = 0;
    ownership::Outcome outcome = ownership::Outcome::kNone;
    std::string reason;
    bool may_have_failed = false;    // The command.
    bool was_never_offered = false;  // Only for a domain that has moved.
  };

  v1::Migration order_;
  std::shared_ptr<Synchronized<std::optional<Exit>>> exit_;  // Null if it was adopted.
  std::optional<Ending> ending_;
  bool is_redirected_ = false;
  OrderFile file_;
};

}  // namespace pageferry
