"""What test_qemu_devices.py shares with other tests."""


from support.qemu.log import NEW, Move, accelerator, write_unlogged  # noqa: F401

BAR = 0xE0000000


def put(vm, address, data):
    """As the guest's driver would, so the log has it."""
    for at in range(0, len(data), 4):
        vm.qtest("writel", address + at, int.from_bytes(data[at : at + 4], "little"))


def enable(vm, function, bar):
    """Puts one BAR of a PCI function at BAR, and lets the device reach memory."""
    for register, value in ((0x10 + 4 * bar, BAR), (0x04, 6)):
        vm.qtest("outl", 0xCF8, 0x80000000 | function << 8 | register)
        vm.qtest("outl", 0xCFC, value)
