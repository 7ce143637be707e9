# A host boots a VM though another would have said that it runs

**Partly fixed.** Cost: such a boot waits up to 3 s for a silent host. Each domain that has left keeps a link and a file.

Known from earlier testers, in three forms. In each, all agents answered.
1. A domain was started at its source after its move had ended.
2. A namesake arrived, which removed [the record](../../decisions/one-record-of-a-departure.md) of the VM that had left.
3. A VM went from a to b to c, stopped, and was booted on a. Then b or c booted it too.

**Cause.** A record could cost an operator's word, so none was kept where plain use must need none.

**Fix.** A *lead* is a record that refuses only if a host says that the VM runs, and never becomes firm.
1. A domain leaves one, with its ticket, so that another UUID is not refused. `pageferry-qemu` asks before it starts QEMU.
2. An arrival from any but the record's host leaves the record as a lead.
3. The question has the asker's address. A host that has had the VM, and says no, keeps a lead to the asker.

**What is left.** Silence admits these boots, since an evacuation looks the same, unless [a domain has a disk and no fence](unfenced-domain-starts-on-silence.md). A host that the VM never left asks nobody, so no other can know of a boot there. There is one record for a name, which a namesake's departure replaces. No cure was built for that.

**Two gaps that a tester of this fix showed.** After a round trip the records form a circle, so no host said no, and none noted the asker. The asker now asks the last host once more and names that record, which then leads to the asker. No host on a circle has the VM, so its records tell nothing else. And `virsh restore` asked nobody. It now asks as a start does.

**Tests.** [test_libvirt_departures.py](../../../tests/libvirt/test_libvirt_departures.py), and in [test_departures.py](../../../tests/boot_guard/test_departures.py) `test_no_boot_after_a_cold_boot_on_an_earlier_host` and the five after it, of which three are expected to fail, and `test_no_boot_after_a_round_trip_and_a_cold_boot`.
