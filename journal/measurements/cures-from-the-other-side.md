# The cures since b1b81e6d, tried from the other side

**Problem.** Five of the six bugs that stranded a sound VM in b1b81e6d came from cures of other bugs. A cure's own test shows that it refuses what it should, and seldom that it allows the rest.

**Method.** Someone who wrote none of the cures read them, and played a VM's ordinary life on their programs, with recorders kept outside the repository. A recorder draws plain orders at random, and now and then one fault. Every order has to work. After each, a small guest checks its memory and its latest flushed sector. Each restaged test was read beside the one that it replaced.

**Result.** No guest read a wrong byte, and no cure stranded a VM. One cure failed more moves than it had to, one broke another's test, and two restaged tests had lost a check. Those are mended.

## Random lives
The orders are moves, stops, snapshots, commits, mirrors, backups and boots, and under libvirt also saves, dumps, reverts, plugs and `move-domain`. The faults are cancels, restarts and stalls, and crashes of a host. Each run took 120 to 170 s, with up to eight on four cores of a machine at a load of 120 to 200.

| commit | runs | orders | of those, faults | completed moves |
| --- | --- | --- | --- | --- |
| 3e9aec2a | 10 | 1,052 | 249 | 469 |
| 9f3039b7, with the fleet's cures and the identity of volumes | 3 | 382 | 91 | 170 |
| ce380146, with reservations and the image's time | 4 | 407 | 103 | 176 |
| 6ae1a95c, with all of the above | 8 | 859 | 196 | 391 |

They cover `pageferry run` on QEMU 7.2 and 10, libvirt 9 and 11, marks on images, in the directory and on a real Ceph, disks that libvirt copies, and hosts of b1b81e6d. In three runs, three neighbours on a shareable disk made 871 more moves. Of the audits that were read, 831 said `clean`, 13 `unknown`, and none `stale`.

A cell of five hosts and 30 VMs was upgraded from b1b81e6d in a rollout, and then drained and rolled out under 58 faults, on 9f3039b7 and 6ae1a95c. All 41 drains and 14 rollouts exited with 0. None of the 70 grants was over a VM, and no read was wrong.

| what was refused | control | verdict |
| --- | --- | --- |
| Two moves with `--copy-storage-all` of a domain that was restored paused, on QEMU 10: "Inactive ... can't be a backing child" | The same twice in 29 moves without pageferry | QEMU's own |
| Five of six failovers on RBD under `pageferry run` needed an operator's word | None. Under libvirt, none of four did | A known issue: the check before QEMU starts cannot read RBD |
| One boot needed that word after the destination died in postcopy and the move was abandoned | In runs full of crashes, 1 of 42 crashes did so today, and 3 of 32 on b1b81e6d | No cure's doing |

## Ordinary work, aimed at the new refusals
| what | result |
| --- | --- |
| A pause of 1.5 s in which the image gets a `chown`, a `chmod` and a label. The move is cancelled, loses its destination or completes. Then a write or a resize, a move and a boot. Running and stopped guests, four kinds of qcow2, both QEMUs | 48 of 48 work |
| A boot at the destination after a cancelled move and a shutdown | It works once the destination has heard of the ending |
| A domain on RBD, with six moves between these: plugs of writable, read-only and shareable volumes, a resize, a snapshot and its rollback, a copy to another image, a rename | All work, and Ceph blocklists nobody |
| The only OSD stands still for 45 s | The guest runs on, and moves afterwards |
| A boot on RBD after `virsh destroy`, and after a SIGKILL of QEMU | 0.4 to 0.5 s, and 28 s |
| The blackout with twelve RBD disks, four moves each | 68 to 101 ms, against 42 to 53 on b1b81e6d, which has no fence there. These were not run in turn, and the load varied |
| A base gets a `utime` in precopy, and QEMU can get no lease on it | **It was read again only at the pause**, which fails the move on a large base. [Mended](../bugs/qemu/silent-write-passed-for-a-touch.md) |

## Restaged tests
| test | finding |
| --- | --- |
| `test_no_timeout_runs_while_a_move_may_be_past_cancelling` | It no longer checked that the shutdown goes on waiting once the agent is back. Restored |
| Three tests of refused controllers in `test_qemu_devices.py` | They had stopped looking at the destination. They now check that its QEMU still waits |
| `test_a_move_does_not_run_its_copy_after_a_start_on_a_third_host` on RBD | The source's reservation refused its start, so it failed. It asserts that refusal, and then lets the source's lease end |
| The base of 8 MiB in `test_fence_exits.py` | It is stricter. In a stock QEMU 7.2 the "endless" stream of 1 MiB ends at the `stop`, and that of 8 MiB does not |
| The three expected failures about "patched", a dry run and the launcher | Their successors check that the text no longer claims it. The old assertions would still fail: the JSON's `patched` counts reboots, and the dry run exits with 0 |
| The table of figures | A commit's `Figures:` line excuses every change up to it, and shows none. Against b1b81e6d's table, 15 figures differ at 6ae1a95c. All differ by less than 1%, but for one seed's blackout in `drain`, from 2.9 to 3.4 ms |
| All others up to 6ae1a95c | As strict as before, by reading |

## The bugs' own cases
On 6ae1a95c, 150 of the 152 cases that had shown the bugs, or were their controls, pass.
- A domain on NBD still runs twice after a start on a third host. NBD has [no fence](../../docs/limits.md#without-a-fence) without the directory. The same case passes on RBD.
- A source still says `completed` if the destination's libvirtd dies as QEMU's own postcopy begins, in a move that `virsh` began. [The drain now tells of the loss](../bugs/fleet/qemus-postcopy-completes-without-a-guest.md).

**Not tried.** Block devices, NFS, AppArmor and Linux guests.

## The later cures, and the faster data path
A second reader did the same for 51c5b6c8, 57f6475a, 603da70d and 8f71a626, with the [faster data path](../decisions/porting-the-data-path.md) merged in. The recorders now also mirror back onto former images.
No guest read a wrong byte. One cure refused a sound failover, which is mended.

| programs | runs | orders | faults | moves | mirrors, and those onto a former image | snapshots | commits | saves with a restore |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| e228758c with the data path, before the relay of stripes | 7 | 768 | 154 | 280 | 84, 47 | 51 | 34 | 59 |
| With that relay, beside b1b81e6d | 2 | 143 | 33 | 44 | 13, 7 | 15 | 11 | 7 |
| e228758c with the mend below, and the old data path | 3 | 123 | 36 | 41 | 11, 2 | 10 | 3 | 7 |

The first seven cover `pageferry run`, libvirt 9 and 11, RBD, copied disks and hosts of b1b81e6d. On those programs the cell was upgraded from b1b81e6d again, under 28 faults. All 10 drains and 7 rollouts exited with 0, and none of the 35 grants was over a VM.

| what was refused | verdict |
| --- | --- |
| A mirror of a domain that was restored paused, on QEMU 10: "Inactive ... can't be a backing child" | QEMU's own. It did the same twice without pageferry |
| `pageferry migrate` of a domain that was restored paused and whose next move was cancelled: "a move has left it paused" | b1b81e6d's agent said that, since libvirt shows `paused (migrating)`. Today's has that check too, and was not tried. The domain stays whole |

| aimed at | ordinary work | result |
| --- | --- | --- |
| The entry "left" | A mirror back, and a failover with the other agent dead. Onto the old file, a new one or a link, five times over, by b1b81e6d's QEMU, and with a stopped guest. Today's programs or b1b81e6d's boot it | 12 of 13 work. **A guest that stayed stopped needed an operator's word.** [Mended](../bugs/ownership/unfenced-vm-is-recorded-as-fenced.md) |
| The same | A boot on the former image, a move and a failover, by both ages: as it is, under an overlay, copied by `cp -a`, or overwritten by a backup or by the new image | 12 of 12 |
| The time of access on a full XFS | The right state is restored and moved, also by b1b81e6d, after `cp -a`, with a backup from `cp -a` or `tar`, with file times that are 400 days off, after `--paused`, and without the mark. And a boot | 11 of 11. Only the state that the nanoseconds name is refused. The host's clock itself was not changed |
| The question after QEMU's postcopy | b1b81e6d at either end, `--dname`, a destination's agent that is dead or stalled, and a `destroy` or a restart of libvirtd straight afterwards | 8 of 8 are `completed`, within 0.3 s, or 2.8 s with the stalled agent |
| The doubt of a dry run | A monitor that is busy for 3 s, in a dry run or a move, with agents of both ages at both ends | 8 of 8 |

The time of access stays a year ahead if the QEMU that set it ends before there is room. It refuses no other state, but a tool that goes by that time sees it.

| restaged test | finding |
| --- | --- |
| The move on RBD after a start on a third host | As strict. It does not assert why the move fails, which in one run was the mark's "this copy is stale" |
| The others on the cures' side | As strict or stricter. The kill after `domain.audit()` no longer falls [between the mark and the first instruction](../bugs/ownership/half-a-mark.md), which it never meant to |
| The simulator's "bulk ahead" and "fault service" | **Looser above 25 Gbit**, up to 2 MiB for 512 KiB, as is the default of `link.bulk_ahead` |
| `Switchover` | **Looser**: passes that grow get 16 tries for 8, and three endings have gone with [their rules](../decisions/one-rule.md). The test of a last pass that sends what lacks little first has gone with its code |
| `test_a_databases_faults_are_served_within_5_ms` | **Looser**: its expected failure may now pass, so no figure fails it |
| `test_faults_on_every_queue_are_served_while_bulk_is_held` | It now counts requests on closed connections. After a rollback in postcopy, a few of the 16 queues may so be credited to the earlier agent. The vCPUs that made them still have to be served |
| The tests of our own cipher | Those of the record layer check the same sizes up to a full record, and every flipped bit |
| Seeds of planted bugs | Only where each search starts has changed |
| All others of the data path | As strict, by reading. full-size and thin-storm have tighter limits |
