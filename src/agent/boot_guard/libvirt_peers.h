#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace pageferry {

// The IP addresses of the hosts to which this one has a connection at libvirt's ports or at ssh's,
// or has just closed one. The destination of a tunnelled migration is among them. Those at
// libvirt's ports come first. `tables` is the kernel's folder with the files tcp and tcp6.
std::vector<std::string> find_libvirt_peers(const std::filesystem::path& tables = "/proc/net");

}  // namespace pageferry
