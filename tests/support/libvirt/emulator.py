"""What test_libvirt_emulator.py shares with other tests."""


from support import ROOT

PACKAGING = ROOT / "packaging"
