#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/traits.h"
#include "base/vm_spec.h"
#include "pageferry/v1/agent.pb.h"

namespace pageferry {

// What VMs may have in all of each page size: what the kernel has free, and what `vms` hold.
// `root` is where proc and sys are mounted.
std::vector<RegionShape> memory_for_vms(std::span<const v1::Vm> vms,
                                        const std::filesystem::path& root = "/");

// The ordinary memory that can be had without swapping, in bytes.
Result<uint64_t> available_small_pages(const std::filesystem::path& root = "/");

// The bytes that the kernel has promised to mappings, which have yet to touch them.
uint64_t reserved_huge_pages(uint64_t page_bytes, const std::filesystem::path& root);

// A VMM's traits, with the flags of this host's CPU.
Traits on_this_host(Traits traits, const std::filesystem::path& root = "/");

// It changes whenever the host boots. Empty if `file` has none.
std::string read_boot_id(const std::filesystem::path& file);

}  // namespace pageferry
