"""What test_qemu_survives.py shares with other tests."""


# It has no disk, so that QEMU itself needs no new thread. Its memory is private.
BARE = """<domain type='qemu' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
<name>db1</name><memory unit='MiB'>64</memory><os><type machine='pc-i440fx-7.2'>hvm</type></os>
<devices><emulator>{}</emulator><controller type='usb' model='none'/></devices>
<qemu:commandline><qemu:arg value='-device'/>
<qemu:arg value='loader,file={},addr=0x1000000,force-raw=on'/></qemu:commandline></domain>"""
