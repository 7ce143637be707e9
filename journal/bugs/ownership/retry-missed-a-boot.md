# `retry` runs a stale copy where the VM was booted and shut down again

**Partly fixed.** Cost: one more write to the disk when such a VM boots. Any VM of that name then bars the copy from that host for good. A VM with a manager makes one more link as it boots.

Found by an independent tester of `retry`. The VM was booted afresh at the destination, ran and exited. A `retry`, on the operator's false word, then ran the older copy on the changed disks. The first answer was to narrow the document.

**Cause.** The destination looked at the VMMs that it had now, and at later migrations. A boot left no trace.

**Fix.** It notes the boot in the record of each migration that could still bring that VM, and refuses another attempt and a `take-over`.

A host that holds a copy learns of a boot that it was away for from [the note that the library leaves](stalled-agent-missed-a-fresh-boot.md).

**Second bug.** The check of the promises then ran an old copy at a source, three times in 122 moves. The VM had a manager, so its note had only a name. The agent said that *another* domain had been started, which it did not know, and obeyed the `retry` that those words invited.
The library now signs the note with its ticket, and libvirt's hook with the UUID. The VM's own signature ends the copy and refuses any `retry`, and without it the status says "this or another". An offer whose keeper has died gets the note too, and is withdrawn.

**What is left, and why.** [The fence](../../decisions/fence.md) closes all of this where the hosts share storage. Where they do not, no fix is possible. A boot on a third host leaves nothing on either of these. Nor does one that begins and ends while the agent is down, by an older library, by a VMM that cannot see the notice, or at a destination whose own VMM has died, where no notice is left. A reboot takes the notes.
The agent then finds the very same files, locks and processes as if nobody had booted the VM, so no rule can refuse the one case and allow the other. To refuse both loses every VM whose VMM dies in the pause. To ask an operator first keeps each of those paused until one comes, who knows no more than whoever booted it.

**Tests.** `test_no_attempt_begins_where_the_vm_was_booted_and_shut_down` in [test_last_word.py](../../../tests/handover/test_last_word.py). In [test_unseen_runs.py](../../../tests/boot_guard/test_unseen_runs.py), `test_nor_is_one_retried`, and `test_no_operators_word_runs_an_offered_vm_that_was_booted_with_its_ticket` with the four that follow it, of which the last is expected to fail. For the hook, `test_if_it_had_the_same_uuid_no_operators_word_runs_the_old_copy`.
