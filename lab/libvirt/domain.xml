<!-- What virt-install writes for a Debian guest, with Nova's balloon, huge pages and console log. -->
<domain type='$type' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
  <name>$name</name>
  <memory unit='MiB'>$mib</memory>
  <memoryBacking>$backing</memoryBacking>
  <vcpu>$vcpus</vcpu>
  <os>
    <type arch='x86_64' machine='pc-q35-7.2'>hvm</type>
    <kernel>$kernel</kernel>
    <initrd>$initramfs</initrd>
    <cmdline>$kernel_line</cmdline>
  </os>
  <features><acpi/><apic/></features>
  <cpu mode='custom' check='none'><model>Nehalem</model></cpu>
  <clock offset='utc'>
    <timer name='rtc' tickpolicy='catchup'/>
    <timer name='hpet' present='no'/>
  </clock>
  <on_reboot>$on_reboot</on_reboot>
  <pm><suspend-to-mem enabled='no'/><suspend-to-disk enabled='no'/></pm>
  <devices>
    <emulator>$emulator</emulator>
    <disk type='file' device='disk'>
      <driver name='qemu' type='qcow2' cache='none' discard='unmap'/>
      <!-- On storage that it knows to be shared, libvirt leaves the owner alone by itself. -->
      <source file='$disk'><seclabel model='dac' relabel='no'/></source>
      <target dev='vda' bus='virtio'/>
    </disk>
    <controller type='usb' model='qemu-xhci'/>
    <interface type='bridge'>
      <source bridge='br0'/>
      <model type='virtio'/>
      <driver name='qemu'/>
    </interface>
    <serial type='pty'><log file='/var/log/libvirt/qemu/$name-console.log' append='on'/></serial>
    <channel type='unix'><target type='virtio' name='org.qemu.guest_agent.0'/></channel>
    <input type='tablet' bus='usb'/>
    <graphics type='vnc' autoport='yes' listen='127.0.0.1'/>
    <video><model type='vga'/></video>
    <memballoon model='virtio' freePageReporting='on'><stats period='10'/></memballoon>
    <rng model='virtio'><backend model='random'>/dev/urandom</backend></rng>
    $devices
  </devices>
  <!-- For tests: a log of when vCPUs start and stop, and a monitor that does not need libvirtd. -->
  <qemu:commandline>
    <qemu:arg value='-trace'/><qemu:arg value='vm_state_notify'/>
    <qemu:arg value='-qmp'/><qemu:arg value='unix:/var/lib/libvirt/qemu/$name.qmp,server=on,wait=off'/>
  </qemu:commandline>
</domain>
