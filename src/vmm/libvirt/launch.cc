#include "vmm/libvirt/launch.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>

#include "os/reboot_notice.h"
#include "vmm/boot_guard/question.h"
#include "vmm/libvirt/domain.h"
#include "vmm/libvirt/sharing.h"
#include "vmm/qemu/hooks/safety.h"
#include "vmm/qemu/launch/teller.h"

namespace pageferry::libvirt {
namespace {

constexpr const char* kOrders = "PAGEFERRY_LIBVIRT_ORDERS";

// Nothing would be there to keep QEMU's own migration from sending memory in the clear.
Result<> exec_without_proxy(std::vector<std::string> command, std::string_view why) {
  if (::access(kPermissionFile, F_OK) != 0) {
    return fail(
        "the domain was not started, since only QEMU's own migration could move it: {}. Mend that, "
        "name QEMU itself as the emulator, or allow it by creating {}",
        why, kPermissionFile);
  }
  qemu::say({"only QEMU's own migration can move this domain: ", why});
  return qemu::exec(std::move(command));
}

}  // namespace

vmm::Boot boot_of(const DomainCommand& domain) {
  return {.socket = qemu::usual_vmm_socket(),
          .vm = domain.name,
          .ticket = {domain.ticket},
          .goes_by_name = domain.ticket == domain.hash_of_uuid};
}

Result<> check_has_not_left(const DomainCommand& domain) {
  const vmm::Boot boot = boot_of(domain);
  PF_TRY(vmm::check_not_handed_over(boot.socket, boot.vm));
  return vmm::ask_if_it_has_left(boot);
}

Result<> exec_emulator(std::vector<std::string> command, const std::filesystem::path& adapter) {
  std::optional<DomainCommand> domain = read_command(command);
  // libvirt's probes have no UUID.
  if (!domain && std::ranges::count(command, "-uuid") == 0) return qemu::exec(std::move(command));
  // libvirt has listed the domain by now.
  PF_TRY(reboot_notice::check_none(qemu::usual_vmm_socket()));
  if (!domain) return exec_without_proxy(std::move(command), "its monitor was not found");
  if (!domain->incoming) PF_TRY(check_has_not_left(*domain));
  if (Result<> found = qemu::check_adapter(adapter); !found) {
    return exec_without_proxy(std::move(command), found.error().message);
  }

  // libvirt 11 loads a snapshot through the monitor, so any start may be one of those.
  admit_odd_dimms(command);
  const Result<std::vector<std::string>> shared = share_memory(command, SmallPages::of_this_host());
  if (!shared) qemu::say({"the domain's memory stays private: ", shared.error().message});
  qemu::MonitorSockets for_libvirt = PF_TRY(qemu::make_monitor_sockets());
  command[domain->monitor_word] = monitor_on(for_libvirt.qemus.get());
  qemu::MonitorSockets for_adapter = PF_TRY(qemu::add_monitor(command));
  qemu::preload(adapter, kOrders,
                fmt::format("{} {} {} {:d} {} {} {} {}", domain->name, domain->ticket,
                            domain->hash_of_uuid, domain->incoming, domain->listener,
                            for_libvirt.ours.get(), for_adapter.ours.get(),
                            fmt::join(shared.value_or(std::vector<std::string>()), " ")));
  return qemu::exec(std::move(command));
}

std::optional<Orders> take_orders() {
  Orders orders;
  DomainCommand& domain = orders.domain;
  std::istringstream text(qemu::take_preload_variable(kOrders));
  if (!(text >> domain.name >> domain.ticket >> domain.hash_of_uuid >> domain.incoming >>
        domain.listener >> orders.libvirt_monitor >> orders.adapter_monitor)) {
    return {};
  }
  for (std::string id; text >> id;) orders.shared_backends.push_back(id);
  for (int fd : {domain.listener, orders.libvirt_monitor, orders.adapter_monitor}) {
    ::fcntl(fd, F_SETFD, FD_CLOEXEC);
  }
  return orders;
}

}  // namespace pageferry::libvirt
