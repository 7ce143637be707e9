// A flat multiboot image. It starts all vCPUs, and has each call vcpu_main(index) in 64-bit user
// mode, which runs at native speed even where KVM has to emulate a kernel. Before that, each calls
// vcpu_prepare(index) in the kernel's mode, if the guest has one. The index is the APIC's id.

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

start:  mov $0xff, %al                  // Mask both PICs: no device interrupts the guest.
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
        mov APIC + 0x20, %ebx
        shr $24, %ebx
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
        mov %ebx, %edi
        imul $ARENA_BYTES, %rdi, %rsp
        add $ARENAS_ADDRESS + ARENA_BYTES, %rsp
        call vcpu_prepare
        mov %ebx, %edi
        lea -8(%rsp), %rax
        push $USER_DATA
        push %rax
        push $0x202                     // With interrupts on, KVM takes page faults asynchronously,
        push $USER_CODE64               // as it does for a real kernel.
        push $vcpu_main
        iretq

        .balign 8
        .globl gdt
gdt:    .quad 0, 0x00cf9b000000ffff, 0x00cf93000000ffff, 0x00af9b000000ffff
        .quad 0, 0x00cff3000000ffff, 0x00affb000000ffff
gdt_end:

        .text
        .weak vcpu_prepare
vcpu_prepare:
        ret
