# Bugs: qemu

`./dev journal` writes this table.

| bug | state |
| --- | --- |
| [A guest was moved onto a base that differs between the samples](base-differs-between-the-samples.md) | partly fixed |
| [A domain whose config drive was made anew could never move](config-drive-made-anew.md) | partly fixed |
| [The vCPUs' vendor, address bits and enlightenments were not compared](cpu-settings-were-not-compared.md) | partly fixed |
| [A base with the same data kept a VM on its host](identical-base-is-refused.md) | partly fixed |
| [A copy of the top image alone landed on another base](incremental-copy-landed-on-another-base.md) | partly fixed |
| [A VM was moved onto another volume of the same size](moved-onto-another-volume.md) | partly fixed |
| [A retry resumed a domain on an old copy of its disk](retry-resumed-on-an-old-copy.md) | partly fixed |
| [A base that was written by AIO or a mapping passed for touched](silent-write-passed-for-a-touch.md) | partly fixed |
| [A domain was moved onto a vhost-user disk of another size](vhost-user-disk-was-not-compared.md) | partly fixed |
| [A disk's backend that connected in the pause wrote zeros over the guest's data](backend-connected-in-the-pause.md) | fixed |
| [A vhost-user backend that restarted in precopy left stale memory](backend-restart-lost-its-log.md) | fixed |
| [Without the log, memory backends could change places](backends-changed-places.md) | fixed |
| [A dirty bitmap that was to be migrated was dropped in silence](bitmap-was-dropped-in-silence.md) | fixed |
| [A stalled QEMU still had its blocker when the ending was told](blocker-outlasts-the-ending.md) | fixed |
| [A request that was left on some disk controllers crashed the destination](busy-controllers-crashed-the-destination.md) | fixed |
| [A move aborted a QEMU whose LSI controller was busy](busy-lsi-controller-aborted-qemu.md) | fixed |
| [`cache=unsafe` was not refused](cache-unsafe-not-refused.md) | fixed |
| [The guest's clock lost the time of the disks' flush](clock-lost-the-flush.md) | fixed |
| [A command of the adapter's keeps QEMU 7.2 from exiting](command-keeps-qemu-from-exiting.md) | fixed |
| [After a slow handover, a `cont` that failed cost the domain](cont-failed-after-the-handover.md) | fixed |
| [`cont` took the disks before the gate held it](cont-took-the-disks.md) | fixed |
| [A qcow2's external data file was not compared](data-file-is-not-compared.md) | fixed |
| [A debugger's `continue` ran the guest without its disks](debugger-ran-a-guest-without-disks.md) | fixed |
| [A device that was plugged in during a move saved zeros, or was left behind](device-plugged-in-during-a-move.md) | fixed |
| [The dirty log was believed for devices that do not mark it](dirty-log-believed-for-any-device.md) | fixed |
| [A guest's disk hung after the pause of a move that failed](disk-hangs-after-a-pause.md) | fixed |
| [Two disks changed places in a move](disks-changed-places.md) | fixed |
| [Disks without ids were compared with each other](disks-without-ids-were-mixed-up.md) | fixed |
| [A dry run blamed a sound monitor when the disks were slow](dry-run-blamed-a-sound-monitor.md) | fixed |
| [A dry run promised a VM that QEMU cannot migrate](dry-run-promised-a-blocked-vm.md) | fixed |
| [A dry run promised a move onto a replaced base](dry-run-promised-a-replaced-base.md) | fixed |
| [The checksum that an e1000e fills in did not arrive](e1000e-checksums-not-logged.md) | fixed |
| [An export at a destination that was starting lost flushed writes](early-export-lost-writes.md) | fixed |
| [A `stop` at a destination that was starting was undone](early-stop-was-undone.md) | fixed |
| [A disk that the guest ejected in its last moment came back](ejected-disk-came-back.md) | fixed |
| [An ejected image stayed open until all of it had been read](ejected-image-stayed-open.md) | fixed |
| [A read error within QEMU's activation of a qcow2 cost the running VM](error-in-the-activation-drops-a-qcow2.md) | fixed |
| [A move during a backup's export of a bitmap aborted the source](exported-bitmap-aborted-the-source.md) | fixed |
| [A LUKS disk could not move once its volume had been extended](extended-luks-volume-stayed.md) | fixed |
| [An external BMC's watchdog could fire in a cut](external-bmc-watchdog.md) | fixed |
| [A guest that kept its failover card held the move open](failover-card-held-the-move.md) | fixed |
| [The drain of a vhost-user disk fired a watchdog, held up an exit, and let a save past](faults-of-the-drain.md) | fixed |
| [Writes to the flash just before the stop were erased](flash-writes-were-erased.md) | fixed |
| [A disk that had grown during a move arrived with its old size](grown-disk-arrived-short.md) | fixed |
| [A guest that panicked or powered off as it was stopped ran on at the destination](guest-ends-as-it-is-stopped.md) | fixed |
| [A guest could make its QEMU grow without end](guest-events-piled-up.md) | fixed |
| [A guest that went to sleep as the pause began was aborted or woken](guest-slept-as-the-pause-began.md) | fixed |
| [On QEMU 10, a held reset had already reset the devices](held-reset-wiped-memory.md) | fixed |
| [Gathering hints stopped a vhost-user queue, and could end the VM](hints-stopped-a-vhost-user-queue.md) | fixed |
| [`hv-balloon` and four block drivers were not refused](hv-balloon-and-block-drivers.md) | fixed |
| [Deleting an internal snapshot in a switchover aborted QEMU](internal-snapshot-in-a-switchover.md) | fixed |
| [On a crowded host, KVM's clock pages were not fetched ahead](kvms-clock-pages-were-not-asked-for.md) | fixed |
| [On QEMU 7.2, a disk without MSI-X could still lose its last interrupt](late-io-thread-lost-an-interrupt.md) | fixed |
| [A destination that never got the VM erased its firmware's variables](late-load-erased-variables.md) | fixed |
| [A move aborted a QEMU that could start no more threads](limit-on-threads-aborted-qemu.md) | fixed |
| [A VM on a long chain of snapshots had no fence](long-chain-had-no-fence.md) | fixed |
| [A VM moved onto a medium that it had given up](medium-changed-back.md) | fixed |
| [A domain with shared memory in a plain file could not move at all](memory-in-a-plain-file-could-not-move.md) | fixed |
| [A `migrate_cancel` in the switchover ran the guest without its disks](migrate-cancel-ran-a-guest-without-disks.md) | fixed |
| [A move during a block job left zeros on the disk, or crashed QEMU](move-during-a-block-job.md) | fixed |
| [A VM was moved onto another file that had its base's name](moved-onto-a-replaced-base.md) | fixed |
| [Turning `multifd` on just after the save crashed the source's QEMU](multifd-just-after-the-save-crashes-qemu.md) | fixed |
| [Our own query crashed QEMU after a stream that was not dismissed](our-query-crashed-qemu-after-a-stream.md) | fixed |
| [A VM moved without its disk's overlay](overlay-stayed-behind.md) | fixed |
| [QEMU's own postcopy could not be resumed](own-postcopy-could-not-be-resumed.md) | fixed |
| [A paused guest's clock went back when it moved a second time](paused-guests-clock-went-back.md) | fixed |
| [A VM that moved paused lost its firmware's variables](paused-vm-lost-its-flash.md) | fixed |
| [A domain's memory is taken to be what it started with](plugged-memory-is-not-followed.md) | fixed |
| [A destination with a poorer CPU crashed the guest](poorer-cpu-crashed-the-guest.md) | fixed |
| [A guest ended up on another file that had taken its image's name](qemu-reopened-a-replaced-image.md) | fixed |
| [`qom-set` swapped a disk behind the comparison of the disks](qom-set-swaps-a-disk-unnoticed.md) | fixed |
| [A VM that reads a volume which another writes could not move](reader-of-a-shared-volume-stayed.md) | fixed |
| [A guest that rebooted as its move began aborted QEMU](reboot-as-the-log-began-aborted-qemu.md) | fixed |
| [A move that was refused spoilt the checkpoints of the domain that stayed](refused-domain-lost-its-checkpoints.md) | fixed |
| [A reset at a waiting destination changed memory that had arrived](reset-at-a-waiting-destination.md) | fixed |
| [`virsh blockresize` aborted a paused domain that had yet to be handed over](resize-aborted-an-unowned-copy.md) | fixed |
| [A resize left the hash of a sector that was gone](resize-left-a-stale-sector.md) | fixed |
| [A guest stood still for up to 46 ms after QEMU had reported that it runs](resume-waited-for-the-descriptor-table.md) | fixed |
| [QEMU aborted if the room for its threads was taken in the pause](room-for-threads-was-taken.md) | fixed |
| [QEMU 10's `-run-with user=` and `chroot=` were not refused](run-with-not-refused.md) | fixed |
| [A restarted agent says that a QEMU has ended, which still runs](running-qemu-said-to-have-ended.md) | fixed |
| [The dirty log missed what a SATA controller writes](sata-answers-not-logged.md) | fixed |
| [A stopped VM that lacked its disks was aborted by a save or a resize](save-aborted-a-vm-without-its-disks.md) | fixed |
| [After one read error, a second `cont` ran the guest without its disks](second-cont-ran-without-disks.md) | fixed |
| [A second QEMU wrote into a running VM's memory before it was refused](second-qemu-wrote-a-memory-file.md) | fixed |
| [Sectors that were read at the boot kept a sound VM from moving](sectors-from-the-boot-stranded-a-vm.md) | fixed |
| [Settings that could not be put back at once never were](settings-never-put-back.md) | fixed |
| [A smartcard made the stopped source write guest memory](smartcard-wrote-memory-after-the-save.md) | fixed |
| [A user's `stop` just before the move's own aborted QEMU](stop-raced-the-save.md) | fixed |
| [A `stop` during the switchover was undone](stop-was-undone.md) | fixed |
| [A stopped QEMU wrote guest memory after its devices were saved](stopped-qemu-wrote-memory.md) | fixed |
| [qemu-storage-daemon finished a read after its queue had stopped](storage-daemon-writes-after-the-stop.md) | fixed |
| [Of two QEMUs that started at once on a memory file, one wrote into the other's VM](two-qemus-raced-for-a-memory-file.md) | fixed |
| [A log that could not be written killed the VM](unwritable-log-killed-qemu.md) | fixed |
| [The dirty log missed every write to virtio-pmem](virtio-pmem-not-logged.md) | fixed |
| [A destination that had waited through offline work served an old base or size](waiting-destination-served-an-old-base.md) | fixed |
| [A cut in postcopy fired the guest's watchdog](watchdog-fired-in-a-cut.md) | fixed |
| [A slow disk or a bad sector under a base kept a VM from ever moving](worn-disk-strands-a-vm.md) | fixed |
| [A `yank` cut the adapter's monitor, and left the VM stopped](yank-cut-the-adapters-monitor.md) | fixed |
