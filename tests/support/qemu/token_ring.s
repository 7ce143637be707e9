# A guest for Counting, in which vCPUs 0 to RING - 1 pass one interrupt round, and each has a timer.
# Every fourth spins and the others halt. Each counts in a register and in memory, and sets BROKEN
# if the two differ. Any other vCPU is never started.
.intel_syntax noprefix
.code16
.set RING, 10
.set STARTED, 0x1000
.set BROKEN, 0x1100
.set SLOTS, 0x2000  # 16 bytes each: tokens, spins and ticks.
.set TOKEN, 0x40
.set TICK, 0x41

.macro set_msr index, low, high=0
  mov ecx, \index
  mov eax, \low
  mov edx, \high
  wrmsr
.endm

start:
  mov ecx, 0x1b  # Turns x2APIC on.
  rdmsr
  or ax, 0xc00
  wrmsr
  set_msr 0x80f, 0x1ff
  mov ecx, 0x802
  rdmsr
  mov esi, eax  # This vCPU's id.
  imul sp, si, 0x100
  add sp, 0x8100
  imul bx, si, 16
  add bx, SLOTS
  xor edi, edi
  xor ebp, ebp
  mov [bx], edi
  mov [bx + 4], ebp
  mov dword ptr [TOKEN * 4], 0xf0000000 + on_token - start
  mov dword ptr [TICK * 4], 0xf0000000 + on_tick - start
  imul eax, esi, 64
  add eax, 0x3001
  set_msr 0x4b564d01, eax  # kvmclock.
  set_msr 0x83e, 0xb
  set_msr 0x832, (0x20000 + TICK)
  set_msr 0x838, 20000000
  lock inc dword ptr [STARTED]
  test si, si
  jnz run
  mov edx, 1
1:
  set_msr 0x830, 0x4500, edx
  set_msr 0x830, 0x46f0, edx
  inc edx
  cmp edx, RING
  jne 1b
1:
  cmp dword ptr [STARTED], RING
  jne 1b
  set_msr 0x83f, TOKEN
run:
  sti
  test si, 3
  jz spin
1:
  hlt
  jmp 1b
spin:
  inc ebp
  inc dword ptr [bx + 4]
  cmp ebp, [bx + 4]
  je spin
broken:
  mov byte ptr [BROKEN], 1
  cli
  hlt

on_token:
  inc edi
  inc dword ptr [bx]
  cmp edi, [bx]
  jne broken
  lea edx, [esi + 1]
  cmp edx, RING
  jne 1f
  xor edx, edx
1:
  set_msr 0x830, TOKEN, edx
  jmp 2f
on_tick:
  inc dword ptr [bx + 8]
2:
  set_msr 0x80b, 0
  iret
