"""What test_qemu_switchover.py shares with other tests."""


from rig.units import MiB

FLASH_BYTES = 2 * MiB
FLASH = (0xFFFF0000 - FLASH_BYTES).to_bytes(4, "little").hex()
PROGRAM_THE_FLASH = bytes.fromhex(
    "eb16 0f000800ffff 0000000000000000 ffff00000093cf00"  # jmp over a GDT with a flat segment.
    "662e0f01160200 0f20c0 0c01 0f22c0 bb0800 8ee3 24fe 0f22c0"  # fs reaches 4 GiB.
    "668b360010"  # again: mov esi, [COUNTER]
    f"6467c686{FLASH}10 6467c686{FLASH}5a 6467c686{FLASH}ff"  # Program that byte with 0x5a.
    f"646780be{FLASH}5a 75d5"  # Again, unless it reads so.
    "66ff060010 ebce"  # inc dword [COUNTER]; jmp again
)
