#pragma once

#include <string>
#include <vector>

#include "vmm/qemu/hooks/monitor.h"

namespace pageferry::libvirt {

// The last release shared the backend of a plugged virtio-mem. On machine types 7.0 to 8.0 its
// guest then took VIRTIO_MEM_F_UNPLUGGED_INACCESSIBLE, and QEMU loads that state only into a device
// that offers the feature. Nothing tells such a stream from another in advance. So each device
// offers the feature during a load, and goes on offering it only if its guest has it.
class VirtioMemOffer {
 public:
  // Before QEMU reads a stream.
  Result<> make(qemu::Monitor& monitor);
  // Once QEMU has loaded it.
  Result<> withdraw_unless_taken(qemu::Monitor& monitor);

 private:
  std::vector<std::string> paths_;  // Of the devices that would not offer it by themselves.
};

}  // namespace pageferry::libvirt
