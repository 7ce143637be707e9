# What the boot guard could not read or write counted as "no"

**Fixed.** Cost: while no agent runs, a QEMU that cannot read the records of departures starts no domain. Each open move holds three more inodes in /run.

Found by a review, and shown by an independent test: with `vmm.sock.left` closed to QEMU's user, an unfenced domain started on its former host while all agents were up.

**Cause.** `value_or()` and `std::ignore` made the unsafe answer the shortest to write, in some fifteen places.

**Fix.** The stores return a [Lookup](../../../src/base/lookup.h), which is found, absent or unknown, and has no default and no conversion to `bool`. `LinkStore::has` and `get_or_empty` are gone. Each caller now says what unknown means.

| what cannot be read or written | then |
| --- | --- |
| A departure, by a VMM | It asks the agent, and takes its fence to have missed the last run. Without an agent the boot is refused |
| A departure, by the agent | The boot is refused, and a move leaves a record that needs a denial |
| The note of a boot | A destination gives the VM back, a source waits for an operator, and `take-over` and `retry` are refused. No copy is given up for it |
| The note of the last attempt | `take-over` is refused |
| The notice of a reboot | Boots and arrivals are refused |
| The flag of a handover or the note of a boot, for lack of inodes | A spare link, made with the move's notice, is renamed |
| The note of a boot, for lack of descriptors | The agent tries again until it is written |

**Left as it was.** A VMM with a manager usually may not write its note, so its failure is still passed over: the agent and libvirt's hook write the same note. A link of a launch, a peer or shown figures that cannot be read is still skipped, since none of them admits a boot.

**Tests.** `test_a_record_that_qemu_cannot_read_is_left_to_the_agent` in [test_libvirt_guarded_boots.py](../../../tests/libvirt/test_libvirt_guarded_boots.py), [test_full_run.py](../../../tests/boot_guard/test_full_run.py), and the suites `BootNotes` and `LinkStoreTest`. The rows for notes and notices that cannot be read have no test with real processes.
