/* One flat file that holds even the zeroed data, and is loaded at 1 MiB. */
SECTIONS {
  . = 1M;
  .image : {
    KEEP(*(.boot))
    *(.text .text.* .rodata .rodata.*)
    . = ALIGN(4K);
    *(.data .data.* .got .got.* .bss .bss.* COMMON)
  }
  /DISCARD/ : { *(.eh_frame .note.* .comment) }
}
