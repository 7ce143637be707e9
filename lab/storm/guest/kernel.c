#include "kernel.h"

#include <stddef.h>

#include "board.h"

enum { kSpurious = 0xf0, kSend = 0x300, kTimer = 0x320, kCount = 0x380, kDivide = 0x3e0 };
// A nap begins with an invalid instruction, since some KVMs take no `int` from user mode.
enum { kNapVector = 6, kWakeVector = 0x20, kVectors };
enum { kPeriodic = 1 << 17 };
enum { kCode64 = 0x18, kSegments = 7 };  // As in boot.S.
enum { kKvmClockMsr = 0x4b564d01, kKvmClockFlags = 29, kGuestStopped = 2 };

// It follows the StormArena.
struct Processor {
  uint64_t segments[kSegments + 2];  // The last two describe the task.
  uint32_t task[26];
  _Alignas(16) uint64_t stack[32];
};

struct __attribute__((packed)) Table {
  uint16_t limit;
  const void* base;
};

extern const uint64_t gdt[kSegments];
extern const char on_nap[], on_wake[];

// Some KVMs emulate the kernel's mode at a microsecond an instruction, so these are written out.
// Interrupts are off from the test of the news until the halt, so no wake is lost between them.
__asm__(
    "on_nap:  cmp (%rdx), %rsi\n"
    "         jne 1f\n"
    "         mov %edi, (%rcx)\n"
    "         sti\n"
    "         hlt\n"
    "1:       addq $2, (%rsp)\n"
    "         iretq\n"
    "on_wake: push %rax\n"
    "         movabs %eax, 0xfee000b0\n"  // The end of the interrupt. Any value does.
    "         pop %rax\n"
    "         iretq\n");

#define APIC(offset) (*(volatile uint32_t*)(APIC_ADDRESS + (uintptr_t)(offset)))
#define GATE(code) (((code) & 0xffff) | kCode64 << 16 | 0x8eULL << 40 | (code) >> 16 << 48)

// Runs in the kernel's mode, in which such a KVM has no vector registers.
__attribute__((target("general-regs-only"))) void vcpu_prepare(uint64_t index) {
  static uint64_t gates[2 * kVectors];
  gates[2 * kNapVector] = GATE((uintptr_t)on_nap);
  gates[2 * kWakeVector] = GATE((uintptr_t)on_wake);

  struct Processor* own = (void*)(ARENAS_ADDRESS + index * ARENA_BYTES + sizeof(struct StormArena));
  for (int i = 0; i < kSegments; ++i) own->segments[i] = gdt[i];
  own->segments[kSegments] = (sizeof own->task - 1) | (uintptr_t)own->task << 16 | 0x89ULL << 40;
  own->task[1] = (uintptr_t)(own + 1);  // The stack that interrupts use.
  __asm__ volatile("lgdt %0; lidt %1; ltr %w2"
                   :
                   : "m"((struct Table){sizeof own->segments - 1, own->segments}),
                     "m"((struct Table){sizeof gates - 1, gates}), "r"(8 * kSegments)
                   : "memory");

  APIC(kSpurious) = 0x1ff;
  APIC(kDivide) = 0xb;  // KVM then counts nanoseconds.
  // A move can come between `sti` and `hlt`, and cost that nap its wake. The first vCPU wakes the
  // others, so its own timer repeats.
  APIC(kTimer) = kWakeVector | (index == 0 ? kPeriodic : 0);
  if (index == 0) __asm__ volatile("wrmsr" : : "c"(kKvmClockMsr), "a"(CONTROL_ADDRESS | 1), "d"(0));
}

void nap(uint64_t ns, uint64_t news) {
  uint64_t count = ns < UINT32_MAX ? ns + 1 : UINT32_MAX;  // 0 would stop the timer.
  __asm__ volatile("ud2"
                   :
                   : "D"(count), "S"(news), "d"(&control()->news), "c"(&APIC(kCount))
                   : "memory");
}

void wake_all(void) {
  __atomic_fetch_add(&control()->news, 1, __ATOMIC_SEQ_CST);
  APIC(kSend) = 0xc4000 | kWakeVector;
}

bool has_moved(void) { return control()->kvm_clock[kKvmClockFlags] & kGuestStopped; }
