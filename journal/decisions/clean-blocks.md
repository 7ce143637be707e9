# When a block may be called clean

**Problem.** A block that counts as clean is never read again, so a mistake here corrupts a VM in silence. An independent audit found one.
The log is put off during a long first pass, and "long" was worked out anew at each scan, from the present rate. Lifting a cap in that pass
turned the log on at once, and it was believed for all that the pass had left behind: 2,057 stale blocks in a VM of 512 MiB.
The same audit found that a failed log was never started again, so that a guest which rebooted in precopy made 5,444 passes and never moved.

**Options.** Mend the two lines. Or move the rule out of the scanners, where each kept its own copy, into one type that the core cannot get round.

**Choice.** The type, `CleanBlocks`. Each unbroken run of tracking is a *watch*, and findings name theirs. A watch's first scan of a chunk
counts all of it as written. A failed log starts again as a new watch, and sends the pass back to its start.

## The type
| way to know that a chunk has been watched | why not, or why |
| --- | --- |
| Each scanner marks what it has not seen, as before | A new scanner, or a new way to start one, has to remember it. That is how the defect came about |
| A watch's number for each chunk | Allows scans in any order, but adds work for each of 3 million chunks to every scan, under the lock |
| One limit, which grows only by scans that join up with it | Chosen. Scans go in order anyway, and one that skips ahead only costs comparing |

Findings that name no watch prove nothing, so a path that forgets the rule is slow and not wrong. The two ways in which a block is
settled unread, a clean bitmap and a fault's piece, both assert that the last scan has come by.

## When a failed log starts again
| option | why not, or why |
| --- | --- |
| At the start of the next pass | The first plan. But a failure is usually met at a pass's first scan, so all memory would be compared twice: a minute at 768 GiB |
| At once, and the pass goes on | Safe with the type. But the pass's length then says nothing of the part that the log has not seen, and the pause is chosen by that length |
| At once, and the pass starts over | Chosen. It costs one comparison of all memory, and any pass that ends has been watched whole |

Firmware breaks QEMU's log again and again for some seconds, and a hostile guest could for ever. So the waits between tries double from 10 ms, and they stop at the twelfth unless nothing but the log can end precopy.
A count that was reset whenever the log had lasted a while would let a guest hold a drain up. So did our first cure, whose tries went on for ever, every 20 s:
we had forgotten that a pass can take longer than that. The audit of the cure reset a guest every 3 s, and after 400 s no pass had ended. Once the tries are used up, which takes at least 20 s, a move that has to fit a manager's
downtime, and cannot by comparing, fails and says so. One whose manager may still order postcopy goes on.
Our second cure stopped at twelve tries. If that order then never came, the move made passes for ever, though the log could have come back: 18,397 of them in the next audit,
and seed 544 of the simulator's `changes`. The third tried after every whole pass. But a start forgets the last pass, so precopy never saw that it had stopped shrinking.

If the log fails in the pause, it is too late to try. The VM could be kept standing until all is compared, which at 8 GiB is hardly over libvirt's 300 ms and at 768 GiB half a minute.
We keep to the downtime that was allowed, and fail the move: a second try costs less than a frozen database.

## Whether random runs would have found it
Nothing had changed those inputs in mid-move. The simulator's new family `changes` does. Of its seeds 1 to 1,000:

| planted bug | seeds that read a wrong byte |
| --- | --- |
| The audit's: the log comes on when a cap is lifted, and is believed for the whole pass | 7 |
| A log that starts again is believed for its gap | 66 |
| A log that has failed is believed | 220 |

The first now takes changes to three files, since the decision, the pass and the type each stop it alone. A log that is never started again
is caught too, as a move that does not end.
