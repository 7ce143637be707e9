#include "vmm/libvirt/launch.h"

#include <fcntl.h>

#include <sstream>

#include "vmm/qemu/safety.h"

namespace pageferry::libvirt {
namespace {

constexpr const char* kOrders = "PAGEFERRY_LIBVIRT_ORDERS";

}  // namespace

Result<> exec_emulator(std::vector<std::string> command, const std::filesystem::path& adapter) {
  std::optional<DomainCommand> domain = read_command(command);
  if (!domain) return qemu::exec(std::move(command));
  if (Result<> found = qemu::check_adapter(adapter); !found) {
    qemu::say({"only QEMU's own migration can move this domain: ", found.error().message});
    return qemu::exec(std::move(command));
  }

  qemu::MonitorSockets for_libvirt = PF_TRY(qemu::make_monitor_sockets());
  command[domain->monitor_word] = monitor_on(for_libvirt.qemus.get());
  qemu::MonitorSockets for_adapter = PF_TRY(qemu::add_monitor(command));
  qemu::preload(adapter, kOrders,
                fmt::format("{} {} {:d} {} {} {}", domain->name, domain->ticket, domain->incoming,
                            domain->listener, for_libvirt.ours.get(), for_adapter.ours.get()));
  return qemu::exec(std::move(command));
}

std::optional<Orders> take_orders() {
  Orders orders;
  DomainCommand& domain = orders.domain;
  std::istringstream text(qemu::take_preload_variable(kOrders));
  if (!(text >> domain.name >> domain.ticket >> domain.incoming >> domain.listener >>
        orders.libvirt_monitor >> orders.adapter_monitor)) {
    return {};
  }
  for (int fd : {domain.listener, orders.libvirt_monitor, orders.adapter_monitor}) {
    ::fcntl(fd, F_SETFD, FD_CLOEXEC);
  }
  return orders;
}

}  // namespace pageferry::libvirt
