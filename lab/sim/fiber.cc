#include "sim/fiber.h"

#include <sanitizer/common_interface_defs.h>
#include <sys/mman.h>

#include <array>
#include <cstring>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/units.h"

// Saves the registers that a callee has to keep, and trades the stack pointer for `*other`. The
// other side finds `argument` as its own first argument, which matters only when it starts.
extern "C" void pageferry_switch_stacks(void* argument, void** other);
asm(R"(
  .text
  .type pageferry_switch_stacks, @function
pageferry_switch_stacks:
  push %rbp; push %rbx; push %r12; push %r13; push %r14; push %r15
  mov (%rsi), %rax
  mov %rsp, (%rsi)
  mov %rax, %rsp
  pop %r15; pop %r14; pop %r13; pop %r12; pop %rbx; pop %rbp
  ret
)");

// These are null unless AddressSanitizer is there. It has to be told which stack is in use.
#pragma weak __sanitizer_start_switch_fiber
#pragma weak __sanitizer_finish_switch_fiber

namespace pageferry::sim {
namespace {

constexpr size_t kStackBytes = 512 * kKiB;
constexpr size_t kGuardBytes = 64 * kKiB;

// Mapping stacks anew for each seed would take longer than the seed.
std::vector<std::byte*>& spare_stacks() {
  static std::vector<std::byte*> stacks;
  return stacks;
}

std::byte* take_stack() {
  if (std::vector<std::byte*>& spare = spare_stacks(); !spare.empty()) {
    std::byte* stack = spare.back();
    spare.pop_back();
    return stack;
  }
  void* start = ::mmap(nullptr, kGuardBytes + kStackBytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
  PF_CHECK(start != MAP_FAILED && ::mprotect(start, kGuardBytes, PROT_NONE) == 0);
  return static_cast<std::byte*>(start) + kGuardBytes;
}

void announce_switch(void** saved, const void* stack, size_t bytes) {
  if (__sanitizer_start_switch_fiber != nullptr)
    __sanitizer_start_switch_fiber(saved, stack, bytes);
}

void confirm_switch(void* saved, const void** former_stack, size_t* former_bytes) {
  if (__sanitizer_finish_switch_fiber == nullptr) return;
  __sanitizer_finish_switch_fiber(saved, former_stack, former_bytes);
}

}  // namespace

Fiber::Fiber() : stack_(take_stack()) {}

Fiber::~Fiber() { spare_stacks().push_back(stack_); }

void Fiber::prepare(std::move_only_function<void()> work) {
  work_ = std::move(work);
  // Six registers, where to go, and a null return address that ends backtraces.
  std::array<void*, 8> frame{};
  frame[6] = reinterpret_cast<void*>(&enter);
  stack_pointer_ = std::memcpy(stack_ + kStackBytes - sizeof frame, frame.data(), sizeof frame);
}

void Fiber::resume() {
  void* saved = nullptr;
  announce_switch(&saved, stack_, kStackBytes);
  pageferry_switch_stacks(this, &stack_pointer_);
  confirm_switch(saved, nullptr, nullptr);
}

void Fiber::suspend() {
  void* saved = nullptr;
  announce_switch(&saved, outer_stack_, outer_stack_bytes_);
  pageferry_switch_stacks(this, &stack_pointer_);
  confirm_switch(saved, &outer_stack_, &outer_stack_bytes_);
}

// It never returns, so the sanitizers must not count on that to undo their bookkeeping.
[[gnu::no_sanitize("address", "thread")]] void Fiber::enter(Fiber* fiber) noexcept {
  confirm_switch(nullptr, &fiber->outer_stack_, &fiber->outer_stack_bytes_);
  fiber->work_();
  fiber->work_ = nullptr;
  announce_switch(nullptr, fiber->outer_stack_, fiber->outer_stack_bytes_);
  pageferry_switch_stacks(fiber, &fiber->stack_pointer_);
}

}  // namespace pageferry::sim
