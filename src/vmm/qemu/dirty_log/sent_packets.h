#pragma once

#include "vmm/qemu/inspect/devices.h"

namespace pageferry::qemu {

// An e1000e writes checksums into the packets that it sends, and marks nothing in the dirty log. It
// sends only while the guest writes one of its registers. So this puts a function ahead of those
// writes, for as long as the card lasts, which marks each such packet whenever a log is on.
//
// It does nothing to another device, and may be repeated. It needs the big lock.
Result<> log_sent_packets(Object* device);

}  // namespace pageferry::qemu
