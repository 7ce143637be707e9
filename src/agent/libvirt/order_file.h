#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "os/fd.h"
#include "pageferry/v1/agent.pb.h"

namespace pageferry {

// Tells the next agent of a run of `libvirt.migrate_command`, which outlives this one. It lies
// beside the sockets, so it lasts for as long as the boot and does not depend on the disk.
//
// The command's process is named in it once it has started. Until then a lock stands for it, which
// the command inherits as its stdin.
class OrderFile {
 public:
  // `lock` gets the descriptor for the command.
  static Result<OrderFile> create(const std::filesystem::path& dir, const v1::Migration& order,
                                  Fd& lock);
  // Those that earlier agents have left, oldest first.
  static std::vector<OrderFile> find_all(const std::filesystem::path& dir);

  const v1::Migration& order() const { return order_; }
  void note_process(pid_t process) const;
  // That libvirtd had its socket as the command began.
  void note_socket() const;
  bool had_socket() const;
  // That libvirt gave a migration as the reason for the domain's pause even then.
  void note_paused() const;
  bool was_paused() const;
  // It is false only if the kernel says that the command has gone.
  bool may_be_running() const;
  void remove() const;
  // In place of remove(), if has_moved(). No other record tells of QEMU's own migration, and a
  // planner may have yet to hear of it.
  void keep_as_moved(int64_t unix_ms) const;
  // In place of remove(), if nobody can tell where the domain is. A copy that is paused here must
  // not be moved by the next agent either.
  struct Doubt {
    std::string reason;
    bool may_have_failed = true;  // The command.
  };
  void keep_as_unknown(int64_t unix_ms, const Doubt& doubt) const;
  // The time of its ending, if it was found kept in either way.
  std::optional<int64_t> ended_unix_ms() const { return ended_unix_ms_; }
  // Nothing, unless it was found kept as unknown.
  std::optional<Doubt> doubt() const;
  // An operator has sent its domain to another host. That stays noted until forget().
  void note_redirected() const;
  bool was_redirected() const;
  // Removes what has been kept, if anything.
  void forget() const;

  // Only a parent hears an exit status. So a shell runs the command, and notes if it has succeeded
  // with `domains_file` gone.
  std::vector<std::string> wrap(std::span<const std::string> command,
                                const std::filesystem::path& domains_file) const;
  bool has_succeeded() const;
  // It also notes when the command has failed. That goes with remove().
  bool had_failed_by(int64_t unix_ms) const;
  // Whether it has, and that proves an arrival. It does not once pageferry has offered the domain:
  // libvirt is done with a paused one before the agents have handed it over.
  bool has_moved() const;
  // For when an offer would go unnoticed.
  void assume_an_offer() const;

 private:
  void keep_as(std::string_view extension, int64_t unix_ms) const;
  std::filesystem::path path(std::string_view extension) const;
  std::filesystem::path unoffered_file() const;

  std::filesystem::path dir_;
  v1::Migration order_;
  std::optional<int64_t> ended_unix_ms_;
  bool is_unknown_ = false;
};

}  // namespace pageferry
