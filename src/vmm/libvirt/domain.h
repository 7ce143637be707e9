#pragma once

#include <functional>
#include <string>

#include "base/result.h"
#include "base/units.h"
#include "pageferry.h"
#include "vmm/facts/facts.h"
#include "vmm/libvirt/qmp.h"

namespace pageferry::libvirt {

// A copy of a pageferry_progress.
struct Progress {
  uint64_t request = 0;
  pageferry_phase phase = PAGEFERRY_PHASE_COPYING;
  bool with_postcopy = false;
  pageferry_figures figures{};
  std::string reason;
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
  // Only what the domain was started with leads to Way::kQemu. Neither the guest, an agent nor the
  // network has a say in that.
  virtual vmm::Verdict judge() = 0;
  // Whether the file vmm::kPermissionFile exists.
  virtual bool may_fall_back_in_the_clear() = 0;
  // Discards and snapshots are held off until finish(), and the agent may pause the VM. Returns a
  // number for the migration.
  virtual Result<uint64_t> prepare_to_leave() = 0;
  // The agent may pause it no more. Returns false if it has begun to.
  virtual bool forbid_pause() = 0;
  // If the saved VM stays after all, it stays paused until libvirt's `cont`.
  virtual void leave_running_to_libvirt() = 0;

  // Whether it is an instance of OpenStack's.
  virtual bool is_novas() = 0;
  // Whether libvirt restores an image of await-domain's, which holds no VM, from this URI.
  virtual bool is_placeholder(const std::string& uri) = 0;
  // Tells the agent that the VM may come, and listens at "host:port", if any, in QEMU's place. If
  // the source's QEMU begins a stream there, Dialogue::handle_stream() is called. Discards are held
  // off until finish().
  virtual Result<> await_vm(const std::optional<std::string>& address) = 0;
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

  // Memory may have been plugged in or out. If so, the VM is attached anew, which frees what has
  // gone. Returns false if that has to wait, since the agent may still have a migration of it.
  virtual bool follow_memory() = 0;

  // A migration on pageferry is over. If the VM has stayed, QEMU can migrate or save it at once.
  virtual void finish() = 0;
};

}  // namespace pageferry::libvirt
