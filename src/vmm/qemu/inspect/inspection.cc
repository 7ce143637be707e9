#include "vmm/qemu/inspect/inspection.h"

#include <algorithm>
#include <sstream>

#include "vmm/qemu/hooks/commands.h"
#include "vmm/qemu/launch/hazards.h"

namespace pageferry::qemu {
namespace {

using Error::Kind::kRefused;

// They answer the guest while it stands still, and by no chardev that Channels could hold.
constexpr std::string_view kCannotBeHeld[] = {"ccid-card-emulated", "u2f-passthru", "usb-host"};

// A manager's move of such a card or disk is whole before the VM runs. See
// journal/decisions/vhost-user.md.
bool is_vhost_user(std::string_view type) {
  return type == "vhost-user" || type.starts_with("vhost-user-blk");
}

Result<> check_children(Monitor& monitor, std::string_view path, bool managed) {
  for (const auto& [id, type] : PF_TRY(children_of(monitor, path))) {
    if (managed && (type.starts_with("virtio-balloon") || is_vhost_user(type))) continue;
    PF_TRY(check_type(type));
    if (type != "memory-backend-file") continue;

    Json where = {{"path", fmt::format("{}/{}", path, id)}, {"property", "discard-data"}};
    if (PF_TRY(monitor.execute("qom-get", where)) == true) {
      return fail(kRefused,
                  "the memory backend {} has discard-data=on, so a QEMU that exits would wipe "
                  "memory that is still being sent. Turn it off",
                  id);
    }
  }
  return {};
}

Result<std::vector<std::string>> network_types(Monitor& monitor) {
  constexpr std::string_view kType = "type=";
  std::vector<std::string> types;
  std::istringstream text(PF_TRY(monitor.human("info network")));
  for (std::string field; std::getline(text, field, ',');) {
    if (field.starts_with(kType)) types.push_back(field.substr(kType.size()));
  }
  return types;
}

Result<bool> has_scsi_devices(Monitor& monitor, const std::string& path) {
  for (const Child& bus : PF_TRY(children_of(monitor, path))) {
    if (bus.type != "SCSI") continue;
    Json links =
        PF_TRY(monitor.execute("qom-list", {{"path", fmt::format("{}/{}", path, bus.id)}}));
    if (links.dump().contains("link<scsi-")) return true;
  }
  return false;
}

// The type of the device on whose bus this one sits.
Result<std::string> controller_of(Monitor& monitor, const std::string& path) {
  std::string bus =
      PF_TRY(monitor.execute("qom-get", {{"path", path}, {"property", "parent_bus"}}));
  Json where = {{"path", bus.substr(0, bus.rfind('/'))}, {"property", "type"}};
  return PF_TRY(monitor.execute("qom-get", where)).get<std::string>();
}

// Stopping a VM does not end all of its requests. With one left, other controllers abort QEMU as it
// saves them, crash it once it has loaded them, or never answer the guest. See
// journal/bugs/qemu/busy-controllers-crashed-the-destination.md before you add one.
Result<> check_controllers(Monitor& monitor) {
  for (const char* parent : kDevicePaths) {
    for (const Child& device : PF_TRY(children_of(monitor, parent))) {
      if (device.type.starts_with("virtio-") || device.type == "mptsas1068") continue;
      std::string path = fmt::format("{}/{}", parent, device.id);
      // It queues its answers for disks that are not there too.
      if (device.type != "pvscsi" && !PF_TRY(has_scsi_devices(monitor, path))) continue;
      std::string controller = device.type;
      if (device.type == "usb-storage" || device.type == "usb-bot") {
        controller = PF_TRY(controller_of(monitor, path));
        if (controller.contains("xhci") || controller.contains("ehci")) continue;
      }
      return fail(kRefused,
                  "QEMU is not known to move a VM safely while its {} controller is busy. Put that "
                  "controller's disks on virtio-scsi, and remove it",
                  controller);
    }
  }
  return {};
}

}  // namespace

Result<std::vector<Child>> children_of(Monitor& monitor, std::string_view path) {
  constexpr std::string_view kChild = "child<";
  std::vector<Child> children;
  for (const Json& property : PF_TRY(monitor.execute("qom-list", {{"path", path}}))) {
    std::string type = property.value("type", "");
    if (!type.starts_with(kChild)) continue;
    children.push_back(
        {property.value("name", ""), type.substr(kChild.size(), type.size() - kChild.size() - 1)});
  }
  return children;
}

Result<Version> version_of(Monitor& monitor) {
  Json version = PF_TRY(monitor.execute("query-version"))["qemu"];
  return Version{version.value("major", 0), version.value("minor", 0)};
}

// A job goes on while the disks are inactive, and then skips what it should copy, or aborts QEMU.
// libvirt copies disks along by mirrors, and ends those itself before QEMU lets go of the disks.
Result<> check_no_jobs(Monitor& monitor, bool managed) {
  for (const Json& job : PF_TRY(monitor.execute("query-jobs"))) {
    std::string type = job.value("type", "");
    if (job.value("status", "") == "concluded" || (managed && type == "mirror")) continue;
    return fail(kRefused,
                "QEMU's {} job {} is under way, and would spoil a disk. Let it end, or cancel it",
                type, job.value("id", ""));
  }
  return {};
}

Result<> check_no_blockers(Monitor& monitor) {
  for (const Json& reason :
       PF_TRY(monitor.execute("query-migrate")).value("blocked-reasons", Json::array())) {
    if (reason != kRefusal)  // That is the adapter's own.
      return fail(kRefused, "QEMU cannot migrate the VM: {}", reason.get<std::string>());
  }
  return {};
}

Result<> check_can_be_saved(Monitor& monitor) {
  for (const char* parent : kDevicePaths) {
    for (const Child& device : PF_TRY(children_of(monitor, parent))) {
      if (std::ranges::count(kCannotBeHeld, device.type) > 0) {
        return fail(
            kRefused,
            "the device {} may write guest memory after the VM has been saved. Unplug it first",
            device.type);
      }
      if (device.type == "ipmi-bmc-extern") {
        return fail(kRefused,
                    "the watchdog of an external BMC could reset the VM while it waits for memory. "
                    "Use ipmi-bmc-sim in place of ipmi-bmc-extern");
      }
    }
  }
  return check_controllers(monitor);
}

Result<> check_any_mover_is_safe(Monitor& monitor) {
  PF_TRY(check_controllers(monitor));
  return check_no_jobs(monitor, /*managed=*/true);
}

Result<bool> has_vhost_user(Monitor& monitor) {
  std::vector<std::string> types = PF_TRY(network_types(monitor));
  for (const char* path : kDevicePaths) {
    for (const Child& device : PF_TRY(children_of(monitor, path))) types.push_back(device.type);
  }
  return std::ranges::any_of(types, is_vhost_user);
}

Result<std::vector<Backend>> inspect(Monitor& monitor, bool managed) {
  PF_TRY(check_children(monitor, "/objects", managed));
  for (const char* path : kDevicePaths) PF_TRY(check_children(monitor, path, managed));
  for (const std::string& type : PF_TRY(network_types(monitor))) {
    if (!managed || !is_vhost_user(type)) PF_TRY(check_type(type));
  }
  return list_backends(monitor, managed);
}

Result<std::vector<Backend>> list_backends(Monitor& monitor, bool managed) {
  std::vector<Backend> backends;
  for (const Json& backend : PF_TRY(monitor.execute("query-memdev"))) {
    backends.push_back({backend.value("id", ""), backend.value("size", uint64_t{0})});
    if (!backend.value("share", false)) {
      return fail(kRefused,
                  "the memory backend {} is private, so the agent cannot reach it. Use {}",
                  backends.back().id,
                  managed ? "<access mode='shared'/> in <memoryBacking>, or see in the domain's "
                            "log why its memory was not shared as it started"
                          : "-object memory-backend-memfd,id=ram,size=SIZE,share=on -machine "
                            "memory-backend=ram");
    }
  }
  std::ranges::sort(backends);
  return backends;
}

}  // namespace pageferry::qemu
