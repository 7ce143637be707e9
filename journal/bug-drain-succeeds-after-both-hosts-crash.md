# A drain succeeds though its VM was lost with both hosts

**Open.** An independent tester found it, in what [the cure for silent losses](bug-drain-loses-a-vm-in-silence.md) had left. No fix has been tried.

**How it shows.** Both hosts crash in postcopy, and the source comes back with an empty disk. The VM is gone, yet `drain` prints `a is drained.` and exits with 0, and the rollout runs on. An `abandon` at the destination changes neither. The same happens if the destination loses only its agent and that VMM. With the source's disk kept, the drain exits with 13.

**Cause.** `is_over()` in cell_claims.cc drops the claim once both hosts have been heard and neither has the VM, without noting a possible loss. The destination has only a record that waits for its VMM, which does not count as receiving.

**Test.** `test_a_drain_does_not_succeed_when_both_hosts_of_a_vm_in_postcopy_have_crashed` is an expected failure, beside its control.
