# A guest was moved onto a base that differs between the samples

**Partly fixed.** Cost: each QEMU reads every read-only image on its host's own storage once, at 33 MiB/s or less until a move asks. A move begins only when the destination has done so. One whose source is still reading at its end fails before the guest stops, and can be repeated.

Known from [the design of the comparison](../../decisions/comparing-disks.md). A test then changed one byte of a host's own base, raw or qcow2, and the dry run said that the VM fits.

**Cause.** Samples that agree were taken for the same data.

**Fix.** Two files of a read-only image are the same only if [a hash of all that a guest would read](../../../src/vmm/qemu/base_reader.h) agrees. It goes by sectors of 512 bytes, and leaves out zeros where nothing lies below, so format, clusters and holes do not matter.
A source begins as it starts. A destination describes its machine only once it has finished, and the agents already wait for that before precopy. Nothing is read in the pause.

**Wrong guesses.**
- That the list of a qcow2's clusters was no weaker than the file's length. A tester moved a VM onto another build of a compressed base.
- That every move would have to read every base, since neither end knows the other's file. The file system tells: another host can only have a copy of a local file, and mostly has the very same one on a network. So those are not read, and pass only as the same file, or with the same length, time and samples.

**What the fix brought.** An independent tester saw that Nova touches its bases, which made a hash unknown in mid-move. A file with another time is still read again. But if the pause comes first, its last hash counts, unless QEMU itself may have written it: nobody else may change a base that is in use.
The tester then overwrote the destination's base in precopy, which passed for a touch, and the guest read other data. So the last hash now counts only if the samples are unchanged too. An overwrite that differs only between them, and comes too late to be read, still passes.
A source also used to save a state that said "still reading", which no `retry` could have loaded.

**Not chosen.** To keep the hash in an attribute of the base, for the next QEMU. Any tenant's QEMU could then falsify it for all. To have the source wait before it calls would run into `migration.peer_timeout`.

**What is left.** A destination that waits in `describe` takes no other callback meanwhile: the tester saw a dry run give up, and a launched QEMU outlast its cancel. While the source reads, a dry run says that any base fits, and the failed move reports its wait as a blackout. Those two have expected failures. A source that is slower than its destination shows a difference only at the load, after a short pause.

**Tests.** `test_nor_onto_a_hosts_own_that_differs_in_any_one_byte`, the two after it, and `SameDisk.HasNoOtherBaseUntilAllOfBothHasBeenRead`.
