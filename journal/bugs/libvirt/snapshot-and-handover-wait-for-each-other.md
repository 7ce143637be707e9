# A disk command and the handover of a paused domain wait for each other

**Open.** No fix has been tried.

Found by an independent test.

**How it shows.** A snapshot or `blockcopy` reaches the destination just as `virsh migrate --suspend` ends. It hangs for 5 s and fails with "its source has not handed it over", which advises `take-over`. The move then completes by itself, and the command works when repeated. Both libvirt 9 and 11 show it.

**Cause.** `Arrival::await_handover` holds the command's `blockdev-add` until the handover, and libvirt keeps its job on the domain meanwhile. Before the handover, `Migration::await_manager` asks libvirtd whether the incoming job has ended. By reading, that question waits behind the command.

**A fix to try.** Take the emulator's own word that libvirt has finished the incoming job.

**Test.** `test_a_snapshot_succeeds_as_soon_as_a_paused_domain_has_arrived` in [test_libvirt_needless_refusals.py](../../../tests/libvirt/test_libvirt_needless_refusals.py) is expected to fail. It stops the destination's agent until the snapshot has begun, so that the order is certain.
