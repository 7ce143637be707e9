#include "vmm/qemu/inspect/devices.h"

#include <algorithm>
#include <cstring>
#include <memory>

#include "base/layout.h"

namespace pageferry::qemu {
namespace {

// To add one, look in its source, in each version of QEMU whose log is used, for a call that gives
// it a pointer into guest memory: dma_memory_map(), address_space_map(), virtqueue_pop() and the
// like. By the time that the VM has stopped, it must have marked all that it wrote through one.
// journal/bugs/qemu/dirty-log-believed-for-any-device.md says how that is for these.
// clang-format off
constexpr std::string_view kKnownTypes[] = {
    // Chipsets.
    "acpi-ged", "acpi-ged-x86", "hpet", "i440FX", "i8042", "i8257", "ICH9-LPC", "ICH9-SMB",
    "isa-pcspk", "isabus-bridge", "kvmclock", "kvmvapic", "mc146818rtc", "mch", "PIIX3", "PIIX4_PM",
    "port92", "ps2-kbd", "ps2-mouse", "pxb", "pxb-pcie", "smbus-eeprom", "vmmouse", "vmport",
    // Platform.
    "cfi.pflash01", "hyperv-synic", "i6300esb", "ib700", "intel-iommu", "isa-debug-exit",
    "isa-debugcon", "loader", "pc-dimm", "pvpanic", "pvpanic-pci", "tpm-crb", "tpm-tis",
    "vmcoreinfo", "vmgenid",
    // Storage. Devices::unmarked_blocks() makes up for the SATA controller.
    "floppy", "ich9-ahci", "ide-cd", "ide-hd", "isa-fdc", "lsi53c895a", "piix3-ide", "scsi-block",
    "scsi-cd", "scsi-hd", "usb-storage",
    // Network. log_sent_packets() makes up for the e1000e.
    "e1000", "e1000e", "rtl8139",
    // Consoles, screens and sound.
    "AC97", "bochs-display", "cirrus-vga", "hda-duplex", "hda-micro", "hda-output",
    "ich9-intel-hda", "intel-hda", "isa-parallel", "isa-serial", "pci-serial", "qxl", "qxl-vga",
    "serial", "VGA",
    // USB.
    "usb-hub", "usb-kbd", "usb-mouse", "usb-redir", "usb-tablet",
    // Virtio.
    "virtconsole", "virtio-balloon-device", "virtio-blk-device", "virtio-gpu-device",
    "virtio-keyboard-device", "virtio-mmio", "virtio-mouse-device", "virtio-net-device",
    "virtio-rng-device", "virtio-scsi-device", "virtio-serial-device", "virtio-tablet-device",
    "virtserialport",
    // Its backend keeps a log, or else QEMU refuses to migrate.
    "vhost-user-blk",
};

// With all types that derive from them. What sits behind a "virtio-pci" is a device of its own.
constexpr const char* kKnownFamilies[] = {
    "apic-common", "base-pci-bridge", "base-xhci", "cpu", "fw_cfg", "ioapic-common",
    "pci-ehci-usb", "pci-host-bridge", "pci-uhci-usb", "pci-xhci", "pic-common", "pit-common",
    "virtio-pci",
};
// clang-format on

// A SATA port's command list is this long, and its area for answers is shorter.
constexpr uint64_t kLongestSataArea = 1024;
// QEMU's state of a port has less than this before its bus, and no pointer of ours in as much at
// its end.
constexpr uintptr_t kPortMargin = 256;

int add_to_list(Object* object, void* list) {
  static_cast<std::vector<Object*>*>(list)->push_back(object);
  return 0;
}

}  // namespace

std::vector<Object*> Devices::find(Object* parent, const char* type) const {
  std::vector<Object*> found;
  for_each_below_(parent, add_to_list, &found);
  std::erase_if(found, [&](Object* object) { return cast_(object, type) == nullptr; });
  return found;
}

// A walk looks at every property, and each vCPU has hundreds.
std::vector<Object*> Devices::find_outside_vcpus(const char* type) const {
  std::vector<Object*> found{root_()};
  for (size_t i = 0; i < found.size(); ++i) {
    if (cast_(found[i], "cpu") == nullptr) for_each_child_(found[i], add_to_list, &found);
  }
  std::erase_if(found, [&](Object* object) { return cast_(object, type) == nullptr; });
  return found;
}

bool Devices::is_known(Object* device) const {
  return std::ranges::count(kKnownTypes, type_of_(device)) > 0 ||
         std::ranges::any_of(kKnownFamilies,
                             [&](const char* family) { return cast_(device, family) != nullptr; });
}

Result<> Devices::check_all_known() const {
  PF_TRY(link_.check());
  for (Object* device : all()) {
    if (!is_known(device)) {
      return fail("the device {} is not known to log all that it writes", type_of_(device));
    }
  }
  return {};
}

// Such a card has to have a name.
Result<> Devices::check_none_to_unplug() const {
  PF_TRY(link_.check());
  Object* named = resolve_("/machine/peripheral", nullptr);
  if (named == nullptr) return {};
  for (Object* card : find(named, "pci-device")) {
    std::unique_ptr<char, decltype(free_)> pair(text_of_(card, "failover_pair_id", nullptr), free_);
    if (pair == nullptr || *pair == '\0') continue;
    return fail(Error::Kind::kRefused,
                "QEMU cannot save a stopped VM that has the failover card {}. Unplug it first",
                name_of_(card));
  }
  return {};
}

// Each SATA port keeps its command list and its area for answers mapped, and marks them only when
// the guest stops it. Its registers do not say where those are: the guest may have changed them
// since, or have an IOMMU. So any word of a port's state that points into guest memory counts. The
// ports are an array, and each holds its bus.
std::vector<Spot> Devices::unmarked_blocks() const {
  std::vector<Spot> blocks;
  for (Object* controller : find_outside_vcpus("ich9-ahci")) {
    std::vector<uintptr_t> buses;
    for (Object* bus : find(controller, "IDE")) buses.push_back(reinterpret_cast<uintptr_t>(bus));
    std::ranges::sort(buses);
    uintptr_t second = buses.at(1);
    uintptr_t end = buses.back() + (second - buses[0]) - kPortMargin;
    for (uintptr_t at = buses[0]; at < end; at += sizeof at) {
      uintptr_t word = 0;
      std::memcpy(&word, reinterpret_cast<const void*>(at), sizeof word);
      add_blocks_at(word, blocks);
    }
  }
  return blocks;
}

void Devices::add_blocks_at(uintptr_t pointer, std::vector<Spot>& blocks) const {
  for (size_t i = 0; i < ram_.regions().size(); ++i) {
    const pageferry_region& region = ram_.regions()[i];
    uint64_t offset = pointer - reinterpret_cast<uintptr_t>(region.address);
    if (offset >= region.length) continue;
    for (uint64_t at : {offset, std::min(offset + kLongestSataArea, region.length) - 1}) {
      blocks.push_back({i, at - at % kBlockBytes});
    }
  }
}

}  // namespace pageferry::qemu
