#pragma once

#include <filesystem>
#include <string>

#include "os/fd.h"

// Names of storage that do not depend on the path by which a host reaches it. Each has the form
// "KIND:VALUE", and is empty if it cannot be had. Two of one kind that differ name other storage.
namespace pageferry {

// For a block device, this names its volume. For a file, it names the file system if no other
// host can have that mounted. It reads only what the kernel has at hand.
std::string identify_storage(const Fd& file);

// `device` is a block device's folder in sysfs.
std::string identify_volume(const std::filesystem::path& device);

}  // namespace pageferry
