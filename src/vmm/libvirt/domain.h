#pragma once

#include <functional>
#include <string>

#include "base/result.h"
#include "base/units.h"
#include "pageferry.h"
#include "vmm/facts/facts.h"
#include "vmm/libvirt/backend_files.h"
#include "vmm/libvirt/qmp.h"

namespace pageferry::libvirt {

// An operator creates this to allow QEMU's own migration in the clear when the agents give no key.
// It is not in the agent's configuration, since it must hold while no agent runs.
// With it a domain still moves if either host lacks an agent, and there is no gain in speed to
// measure. It is off because whoever can disturb the agents could then have memory sent in the
// clear. Create it only while a fleet is partly converted, on a network that is trusted. See
// journal/decisions/libvirt-proxy.md.
inline constexpr const char* kPermissionFile = "/etc/pageferry/allow-cleartext-fallback";
// The same, but only for a domain with private memory, or with another definition or flag that
// calls for QEMU's own migration. See journal/decisions/safe-defaults.md.
inline constexpr const char* kUnsupportedPermissionFile =
    "/etc/pageferry/allow-cleartext-unsupported";

// A move has a key for each.
enum class KeyUse : uint8_t { kDisks, kStream };

// A key that this QEMU has been given.
struct Key {
  std::string folder;
  bool lacks_postcopy = false;  // The destination's QEMU cannot do the permitted postcopy.
};

// A copy of a pageferry_progress.
struct Progress {
  uint64_t request = 0;
  pageferry_phase phase = PAGEFERRY_PHASE_COPYING;
  bool with_postcopy = false;
  pageferry_figures figures{};
  std::string reason;
};

// How the domain would move, whatever the operator has permitted.
struct Review {
  vmm::Verdict verdict;
  bool is_of_definition = false;  // Domain::check_definition() fails.
};

// All that the dialogue with libvirt does to the world. Only the proxy's thread calls it. A call
// may wait for QEMU, as libvirt's own commands do, but never for a peer.
class Domain {
 public:
  virtual ~Domain() = default;

  virtual Instant now() = 0;
  // Writes a line to the domain's log.
  virtual void log(std::string_view text) = 0;
  // Each sends one line of QMP. That to QEMU takes along what libvirt sent with its command.
  virtual void send_to_libvirt(std::string_view line) = 0;
  virtual void pass_to_qemu(std::string_view line) = 0;
  virtual void send_to_qemu(std::string_view line) = 0;

  // Changes what the agent is told of the domain, attached or not.
  virtual void tell(const std::function<void(vmm::Facts&)>& change) = 0;
  // Fails if no agent is there. Progress goes to Dialogue::handle_progress().
  virtual Result<> steer(const pageferry_orders& orders) = 0;
  // Returns once the adapter has put QEMU's migration settings back.
  virtual void await_settings() = 0;

  // The IP address to which the descriptor with libvirt's present command is connected, if it is.
  // It is empty if the connection has broken. That is held open until finish().
  virtual std::optional<std::string> keep_connection() = 0;
  // The IP address of "host:port". It is empty if there is none. This may wait for the resolver.
  virtual std::string resolve(const std::string& address) = 0;
  // Asks the agent for the key of a move to that IP address. Without one, it awaits the key of a
  // move to here. The answer goes to Dialogue::handle_key().
  virtual Result<> ask_for_key(KeyUse use, const std::optional<std::string>& destination) = 0;
  // A destination tells its agent, and so the source, whether QEMU uses the key now.
  virtual void confirm_key(KeyUse use, const Result<Key>& taken) = 0;
  // Stops asking, and deletes the key's folder.
  virtual void drop_key(KeyUse use) = 0;
  // Fails if the domain was started with something that pageferry cannot move, such as private
  // memory. Neither the guest, an agent nor the network has a say in this.
  virtual Result<> check_definition() = 0;
  // Whether the emulator has shared memory that the definition has private.
  virtual bool has_shared_private_memory() = 0;
  // A memory backend is being plugged in. `is_shared_by_us` if the definition has it private.
  virtual void note_backend(const std::string& id, bool is_shared_by_us) = 0;
  virtual std::vector<BackendFile> backends_on_tmpfs() = 0;
  // As of the latest review(), prepare_to_leave() or await_vm(). Such a backend cannot wait for a
  // page.
  virtual bool has_vhost_user() = 0;
  // Fails if QEMU's own migration might crash the domain or spoil a disk.
  virtual Result<> check_hazards() = 0;
  // Begins those checks and the ones of prepare_to_leave() that change nothing, without waiting.
  // The result goes to Dialogue::handle_review(). Returns false if it cannot begin yet.
  virtual bool review() = 0;
  // Whether the file kPermissionFile exists.
  virtual bool may_fall_back_in_the_clear() = 0;
  // The same for kUnsupportedPermissionFile.
  virtual bool may_send_unsupported_in_the_clear() = 0;
  // Fails if pageferry cannot move the VM as it is now. Otherwise, discards and snapshots are held
  // off until finish(), and the agent may pause the VM. Returns a number for the migration.
  virtual Result<uint64_t> prepare_to_leave(bool needs_no_log) = 0;
  // The agent may pause it no more. Returns false if it has begun to.
  virtual bool forbid_pause() = 0;
  // If the saved VM stays after all, it stays paused until libvirt's `cont`.
  virtual void leave_running_to_libvirt() = 0;

  // libvirt is about to have a VM brought, by either mover or from a file.
  virtual void expect_any_state() = 0;
  // Whether libvirt restores an image of await-domain's, which holds no VM, from this URI.
  virtual bool is_placeholder(const std::string& uri) = 0;
  // Listens at "host:port" in QEMU's place, until finish(). If the source's QEMU begins a stream
  // there, Dialogue::handle_stream() is called.
  virtual Result<> listen(const std::string& address) = 0;
  // Tells the agent that the VM may come. Discards are held off until finish().
  virtual Result<> await_vm() = 0;
  // The agent has begun.
  virtual void prepare_to_load() = 0;
  // Until this, a VM that is handed over is not resumed, so that its source goes on keeping it.
  virtual void allow_taking() = 0;
  // Has the adapter put QEMU's migration settings back now, and not only after the handover.
  virtual void restore_settings() = 0;
  virtual Result<> take_disks() = 0;
  // Undoes await_vm(), and sends the source's connection to QEMU with this line.
  virtual void give_stream_to_qemu(std::string_view line) = 0;
  // The same for a stream that is parallel, in two steps. The first undoes await_vm(), but keeps
  // the listener beyond finish(). The second is as MigrationPort::replace_listener().
  virtual void keep_listener() = 0;
  virtual Result<> give_listener_to_qemu(uint16_t qemus_port) = 0;
  // QEMU's own migration has brought the VM, which can now be attached like one that was booted.
  virtual void adopt_vm() = 0;
  // Fails if the VM runs elsewhere, and otherwise keeps it from starting there until adopt_vm().
  virtual Result<> take_for_restore() = 0;

  // Memory may have been plugged in or out. If so, the VM is attached anew, which frees what has
  // gone. Returns false if that has to wait, since the agent may still have a migration of it.
  virtual bool follow_memory() = 0;

  // A migration on pageferry is over. If the VM has stayed, QEMU can migrate or save it at once.
  virtual void finish() = 0;
};

}  // namespace pageferry::libvirt
