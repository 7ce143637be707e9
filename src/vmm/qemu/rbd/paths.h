#pragma once

#include <string>

namespace pageferry::qemu {

// "rbd:POOL/IMAGE" or "rbd:POOL/NAMESPACE/IMAGE".
std::string rbd_path(const std::string& pool, const std::string& space, const std::string& image);

// What the fence calls the storage that QEMU calls `name`. QEMU names most network disks by all
// their options. Of those, an RBD image gets its rbd_path(), and any other "DRIVER:".
std::string path_for_fence(const std::string& name);

}  // namespace pageferry::qemu
