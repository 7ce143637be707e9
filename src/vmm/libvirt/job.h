#pragma once

#include <variant>

#include "vmm/libvirt/domain.h"
#include "vmm/libvirt/preferences.h"

namespace pageferry::libvirt {

// What becomes of one of libvirt's commands: QEMU gets it, it waits, or this is the reply.
struct Pass {};
struct Hold {};
using Answer = std::variant<Pass, Hold, Json>;

// One side of a migration on pageferry, which it shows to libvirt as one of QEMU's own. It outlasts
// the migration, since libvirt asks how that ended.
class Job {
 public:
  // The id of the commands that we give QEMU ourselves.
  static constexpr const char* kOwnId = "pageferry";

  virtual ~Job() = default;

  // A command that is held is asked about again after everything that happens.
  virtual Answer answer(const std::string& command) = 0;
  // QEMU has refused a command that was passed. True if libvirt is not to hear of that, and the
  // command is to be asked about again.
  virtual bool tries_again(const std::string& /*command*/, const std::string& /*why*/) {
    return false;
  }
  // Has a VM that the move has left on this host take its disks, which may have been busy then.
  virtual Result<> regain_disks() = 0;
  // QEMU's own events tell of the migration that carries the device state, and libvirt sees none.
  virtual void handle_qemu_status(const std::string& /*status*/) {}
  virtual void handle_progress(const Progress& progress) = 0;
  // Returns when to call it again.
  virtual Instant handle_time() = 0;

  bool is_over() const { return over_; }
  // QEMU's own migration has taken its place, and has the last word from now on.
  bool has_yielded() const { return yielded_; }

 protected:
  // Orders are repeated this often, and each is answered with the latest figures.
  static constexpr Duration kSteerInterval = 50ms;

  Job(Domain& domain, const Preferences& preferences)
      : domain_(domain), preferences_(preferences) {}

  // Tells libvirt of one of QEMU's migration statuses, if it is news.
  void show(std::string_view status);
  void send_event(std::string_view name, Json data);
  static std::string own_command(std::string_view name, Json arguments = Json::object());
  static bool may_reset(std::string_view command) {
    return command == "system_reset" || command == "human-monitor-command";
  }
  // libvirt 11 gives this where a domain is to stay paused. Whichever host gets the VM takes its
  // disks unasked, and to take them any sooner is to write to those of a VM that may run elsewhere.
  static bool takes_disks(std::string_view command) { return command == "blockdev-set-active"; }
  // QEMU aborts at many of these while it does not hold the disks, and takes them for others.
  static bool needs_disks(std::string_view command);
  static bool may_need_disks(std::string_view command) {
    return needs_disks(command) || command == "human-monitor-command";
  }
  static Json refuse_reset() {
    return failure("the domain is being handed over; try again once the migration has ended");
  }
  void end(bool yields = false);

  Domain& domain_;
  const Preferences& preferences_;
  std::string status_;

 private:
  bool over_ = false;
  bool yielded_ = false;
};

// Whether the operator lets a move that gets no key go in the clear.
struct Permission {
  bool is_given;
  const char* file;  // The narrowest that would give it.
};
Permission permission_for(Domain& domain, const Preferences& preferences);
// The same, for a caller that knows whether the definition or a flag calls for QEMU's own
// migration.
Permission permission_for_domain(Domain& domain, bool calls_for_qemu);

// Says why in the domain's log.
void log_fallback(Domain& domain, std::string_view why);

}  // namespace pageferry::libvirt
