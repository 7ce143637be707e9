<!-- A guest of lab/bare, which has no kernel and needs no device. -->
<domain type='kvm' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
  <name>$name</name>
  <memory unit='MiB'>$mib</memory>
  <memoryBacking>$backing</memoryBacking>
  <vcpu cpuset='$cores'>$vcpus</vcpu>
  <os>
    <type arch='x86_64' machine='pc-q35-7.2'>hvm</type>
    <loader type='rom'>/usr/share/qemu/qboot.rom</loader>
    <kernel>$kernel</kernel>
  </os>
  <features><acpi/><smm state='off'/></features>
  <cpu mode='host-passthrough'/>
  <on_reboot>destroy</on_reboot>
  <devices>
    <emulator>$emulator</emulator>
    <controller type='usb' model='none'/>
    <memballoon model='none'/>
    $devices
  </devices>
  <qemu:commandline>
    <qemu:arg value='-trace'/><qemu:arg value='vm_state_notify'/>
    $environment
  </qemu:commandline>
</domain>
