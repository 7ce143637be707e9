// A flat multiboot image. It starts all vCPUs, and has each call vcpu_main(index) in 64-bit user
// mode, which runs at native speed even where KVM has to emulate a kernel.

#define WAKE_ADDRESS 0x8000
#define APIC 0xfee00000
#define CODE32 0x08
#define DATA 0x10
#define CODE64 0x18
#define USER_DATA 0x2b
#define USER_CODE64 0x33

        .section .boot, "ax"
        .code32
header: .long 0x1badb002, 0x10000, -(0x1badb002 + 0x10000)
        .long header, header, 0, 0, start

start:  mov $0xff, %al                  // Mask both PICs: the guest takes no interrupts.
        out %al, $0x21
        out %al, $0xa1
        cld
        mov $wake, %esi
        mov $WAKE_ADDRESS, %edi
        mov $wake_end - wake, %ecx
        rep movsb
        movl $0x1ff, APIC + 0xf0        // Enable the APIC, then send INIT and SIPI to all others.
        movl $0xc4500, APIC + 0x300
        movl $0xc4600 + (WAKE_ADDRESS >> 12), APIC + 0x300
        lgdt gdt_pointer
        ljmp $CODE32, $protected

        .code16
wake:   lgdtl %cs:gdt_pointer - wake
        mov $0x11, %eax
        mov %eax, %cr0
        ljmpl $CODE32, $protected
gdt_pointer:
        .word gdt_end - gdt - 1
        .long gdt
wake_end:

        .code32
protected:
        mov $DATA, %eax
        mov %eax, %ds
        mov %eax, %es
        mov %eax, %ss
        mov $0x620, %eax                // PAE and SSE.
        mov %eax, %cr4
        mov $TABLES_ADDRESS, %eax
        mov %eax, %cr3
        mov $0xc0000080, %ecx           // EFER.LME.
        mov $0x100, %eax
        xor %edx, %edx
        wrmsr
        mov $0x80050033, %eax           // Paging.
        mov %eax, %cr0
        ljmp $CODE64, $long_mode

        .code64
long_mode:
        mov $1, %edi
        lock xadd %edi, next_index
        imul $ARENA_BYTES, %rdi, %rax
        add $ARENAS_ADDRESS + ARENA_BYTES - 8, %rax
        mov %rax, %rsp
        push $USER_DATA
        push %rax
        push $0x202                     // With interrupts on, KVM takes page faults asynchronously,
        push $USER_CODE64               // as it does for a real kernel.
        push $vcpu_main
        iretq

        .balign 8
gdt:    .quad 0, 0x00cf9b000000ffff, 0x00cf93000000ffff, 0x00af9b000000ffff
        .quad 0, 0x00cff3000000ffff, 0x00affb000000ffff
gdt_end:
next_index:
        .long 0

// SQLite names these functions of the C library, and has no use for them here.
        .text
        .irp name, access, acos, acosh, asin, asinh, atan, atan2, atanh, close, cos, cosh, \
          dlclose, dlerror, dlopen, dlsym, exp, fchmod, fchown, fcntl64, fdatasync, fmod, \
          fstat64, ftruncate64, getcwd, geteuid, gettimeofday, localtime_r, log, lstat64, mkdir, \
          mmap64, mremap, munmap, pow, pread64, pthread_create, pthread_join, pwrite64, qsort, \
          read, readlink, rmdir, sin, sinh, sleep, sqrt, stat64, strtod, tan, tanh, trunc, \
          unlink, usleep, utime, write, __stack_chk_fail
        .globl \name
\name:  mov $1f, %edi
        jmp fail
1:      .asciz "SQLite called \name"
        .endr
