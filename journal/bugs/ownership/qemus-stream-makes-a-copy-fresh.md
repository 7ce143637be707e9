# QEMU's own stream makes a stale copy fresh

**Partly fixed.** Cost: a stale copy can no longer be saved or migrated, and QEMU's own migration reads and writes the mark in its downtime. A saved state [runs only once](restore-on-old-disks-is-refused.md), unless the mark is removed.

Found by an independent tester. `virsh resume` said "this copy is stale". After `save` and `restore`, or `migrate --parallel`, it succeeded.

**Cause.** Nothing asked the fence before QEMU's own `migrate`, and the stream does not say which entry it belongs to. The new QEMU draws a fresh one.

**Fix.** `migrate` fails for a stale copy, as a pause by pageferry does. The fence is asked again once the guest stands still for the stream's end, and cancels a migration that has become stale meanwhile.
We had feared for an operator who wants that guest's memory, but `virsh dump --memory-only` needs no migration. Only a mark that shows a later run refuses: a host whose fence fails must still be able to save its guests as it shuts down.

**Second bug.** A boot between the stream's end and its load was missed, as between a `save` and its `restore`. We thought that the stream would have to name its entry. But it has a name already: the nanosecond at which the guest's clock stopped, which the next QEMU loads.
So the source adds an entry with the digest of that, and the next QEMU looks it up before its first `cont`. A source that runs on withdraws the digest, since its stream is then a snapshot, which comes with its own disks.
These had been rejected, by reading QEMU 7.2 and 10:

| option | |
| --- | --- |
| A section of our own | No QEMU without today's adapter could load any saved or migrated domain |
| The spare bytes of the section `globalstate`, which every QEMU ignores | The variable is static, so its address could be had only from QEMU's machine code |
| "Was streamed" in the source's entry, which the next QEMU takes for its own | A revert to a snapshot with memory looks the same, and is sound. So does a restore on disks that were rolled back |

**Three more,** found by two independent testers. Only a `cont` or `migrate` looked the stream up. So a move by pageferry made a stale restored domain fresh, and a write by a sound one outdated its own stream before it had looked. The pause and that write now look first.
And a suspended domain never ran on, so its snapshot passed for a save. A snapshot of its disks now withdraws the digest too.

**And one between releases.** A suspended domain's streams all have one name. An arrival by pageferry made its entry stale, 17adea34 gave the next stream none, and the only copy was refused. A pause that has proved fresh now adds that name again.
At first it did so as if it had written a stream, so the next `cont` withdrew the saved file's entry, and a tester ran that file again.

**What is left.** A stream from the adapter of 17adea34, or from a host whose fence was failing, has no entry. [Ways to cure that](mark-forgets-a-state.md) were weighed, and none was built. `test_a_domain_that_was_saved_without_its_fence_is_stale_after_a_later_boot` is expected to fail.

**Tests.** `test_a_stale_domain_stays_so` in [test_libvirt_fence_streams.py](../../../tests/libvirt/test_libvirt_fence_streams.py), and `test_a_stream_is_not_finished_or_begun_once_the_copy_is_stale` in [test_fence_changes.py](../../../tests/fence/test_fence_changes.py). For the second, `test_a_saved_domain_is_stale_after_a_later_boot` and the five after it. For the last, `test_so_it_does_after_moves_to_and_from_the_last_release`.
