"""What test_run_state.py shares with other tests."""


ACPI_PORTS = 0x600


def power_off(vm):
    """What a guest does: it gives the PIIX4 its ports, and asks for the state S5."""
    for register, value in ((0x40, ACPI_PORTS | 1), (0x80, 1)):
        vm.qtest("outl", 0xCF8, 0x80000B00 | register)
        vm.qtest("outl", 0xCFC, value)
    vm.human(f"o /h {ACPI_PORTS + 4:#x} 0x2000")
