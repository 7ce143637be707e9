#include "memory/numa.h"

#include <linux/mempolicy.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <functional>

#include "base/limits.h"
#include "os/fd.h"

namespace pageferry {
namespace {

// A kernel without NUMA, or a sandbox that hides it, yields no policy.
Result<NumaPolicy> ask_kernel(const void* address, uint64_t flags) {
  int mode = 0;
  std::array<uint64_t, 16> nodes{};  // The kernel wants room for all that there could be.
  if (::syscall(SYS_get_mempolicy, &mode, nodes.data(), 64 * nodes.size(), address, flags) != 0) {
    return NumaPolicy{};
  }
  if (std::ranges::any_of(std::span(nodes).subspan(1), std::identity())) {
    return fail(Error::Kind::kInvalid, "NUMA nodes above 63 are not supported");
  }
  return NumaPolicy{static_cast<uint64_t>(mode), nodes[0]};
}

}  // namespace

Result<NumaPolicy> numa_policy_at(const void* address, uint64_t page_bytes) {
  NumaPolicy of_mapping = PF_TRY(ask_kernel(address, MPOL_F_ADDR));
  if (of_mapping.mode != MPOL_DEFAULT) return page_bytes == kBlockBytes ? NumaPolicy{} : of_mapping;
  NumaPolicy of_thread = PF_TRY(ask_kernel(nullptr, 0));
  if (of_thread.mode != MPOL_DEFAULT) return of_thread;
  return ask_kernel(nullptr, MPOL_F_MEMS_ALLOWED);
}

Result<> bind_to(std::span<std::byte> mapping, NumaPolicy policy) {
  if (policy.nodes == 0) return {};
  if (policy.mode == MPOL_DEFAULT) {
    uint64_t own_nodes = PF_TRY(ask_kernel(nullptr, MPOL_F_MEMS_ALLOWED)).nodes;
    if ((own_nodes & ~policy.nodes) == 0) return {};
    policy.mode = MPOL_BIND;
  }
  constexpr uint64_t kMaxNode = 65;  // The kernel reads one bit fewer than it is told.
  if (::syscall(SYS_mbind, mapping.data(), mapping.size(), policy.mode, &policy.nodes, kMaxNode,
                0) != 0) {
    return fail_errno("binding guest memory to its VMM's NUMA nodes (may the agent use them?)");
  }
  return {};
}

}  // namespace pageferry
