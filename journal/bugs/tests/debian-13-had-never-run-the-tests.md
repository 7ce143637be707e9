# The tests had never run on Debian 13

**Fixed.** The packages built there, so we took the rest for granted. `./dev build` did not even end. Every unit test and system test of fa98b1fa has now run there. That found one fault of ours, and three differences that are known issues.

## What ran
All of it ran in a root of Debian 13 on eight cores of a crowded machine, with that machine's kernel. It had QEMU 10.0.13 and libvirt 11.3.0, where Debian 12's backports have QEMU 10.0.2.

The programs were those of fa98b1fa. Each count is of a test's first run in `./dev test`.

| system tests | passed | expected failures | skipped | failed | no result | all |
| --- | --- | --- | --- | --- | --- | --- |
| libvirt | 428 | 7 | 2 | 1 | 0 | 438 |
| QEMU | 429 | 4 | 10 | 11 | 0 | 454 |
| the other nine folders | 2,456 | 27 | 2 | 4 | 7 | 2,496 |
| all | 3,313 | 38 | 14 | 16 | 7 | 3,388 |

- The tests of the last release are among them, and passed. Some tests were mended before their turn came, and count as passed.
- Of the seven without a result, one hung and six stood behind it. All passed once it was mended.
- Of the 16 failures, 11 passed after a cure, two are now expected, one is now skipped, and one is the census test below, whose cure ran on Debian 12 only. The last is [put down to the crowding](#one-failure-of-chaos).
- Twelve skips need QEMU 7.2 or libvirt 9, and two need more cores.
- All 20 programs of unit tests passed, with 1,804 tests, and so did all 168 runs of the simulator. The 26 longest of those ran on 235a3d5d.

| with the programs of 235a3d5d | result |
| --- | --- |
| libvirt's tests, until the time was up | 141 passed, 1 expected failure, 2 skipped. The others did not run again |
| `./dev chaos libvirt --seed 3 --moves 40` | 40 moved and 14 stayed, with no promise broken |
| `./dev chaos libvirt`, ended by hand when the time was up | 94 of its 100 moved and 48 stayed, with no promise broken |

**Not run there:** `.ci/run` as a whole, so no sanitizer, lint, fuzzer or soak; `./dev histories`; and Debian 13's own kernel as the host's.

## What failed
| what | cause | cure |
| --- | --- | --- |
| **A drain never ended** | libvirt 11.3 left a dead domain's files, and the agent listed it | [In the agent](../libvirt/forgotten-domain-was-listed.md) |
| `virsh migrate --postcopy-resume` | The destination's libvirtd 11.3 reads a null pointer in `qemuProcessIncomingDefNew`. It crashes at the same address with QEMU's own emulator | **None.** A known issue, with an expected failure |
| A move after a stream that was not dismissed | The source's QEMU 10.0.13 keeps the image's lock, so the VM arrives stopped. Between two plain QEMUs `cont` fails in the same way | **None.** A known issue, with an expected failure. `cont` works once the source has exited |
| libvirt's events | After an abort, the destination has `Shutdown Finished` with QEMU's own mover, and not with ours | **None.** A known issue, with an expected failure |
| The build | GCC 14 warns that a test's helper hides a virtual method | Renamed |
| Two tests of the last release | b1b81e6d does not compile there | Three lines, in lab/ports |
| Six tests of DIMMs, two of them **with other bytes at the destination** | That guest kernel onlines a plugged DIMM, so the guest had written over the test's mark, and would not give the DIMM back | The guest boots with `memhp_default_state=offline`. All then pass, with the bytes the same |
| The test of a libvirtd that hangs at the offer | It holds the save where QEMU takes its big lock, and waits for the status `device`. QEMU 7.2 reports that before the lock, and QEMU 10 after | There it holds the save at the next lock, which is RAM's |
| Three tests of the balloon | QEMU 10.0.13 gives a legacy virtio queue 1,024 entries. The tests' drivers assumed 128 or 256 | They ask the device |
| A test of trust hung, beyond the reach of pytest's time limit | Python's gRPC 1.51.1-6 waits for its poller's thread in `fork()`, whatever `GRPC_ENABLE_FORK_SUPPORT` says. `subprocess` forks if it is given a user | Tests use `setpriv`. `pageferry check` forks only before it uses gRPC |
| Two of the database's benchmark | That SQLite names more of the C library | The guest has those names |
| Five of the emulator's link, and five of QEMU | They took the host's QEMU for Debian 12's, or QEMU 10 for an unpacked one | They ask |
| `pageferry check` of a good QEMU | libvirt 11's driver brings a qemu.conf, so the verdict was also about libvirt | The test hides it |
| The order of a shutdown | systemd 257 writes its plan with another arrow | The test reads both |
| A pool's volume | libvirt 11 packs its storage driver apart | `./dev` installs it |
| A fallback without postcopy, and a domain of an odd size | Neither can happen: libvirt 11 gives QEMU /dev/userfaultfd, and QEMU 10 starts no such domain | Skipped there, also under `NO_SKIPS` |
| A test of the census | Its set-up waited for a moment without any QEMU on the machine. Beside one idle QEMU it fails on Debian 12 too | It no longer waits for that, and passed 50 of 50 runs beside one |

## One failure of chaos
`test_random_faults_break_no_promise[supervised-21]` failed once: a handover took over 5 s, so that move failed, and the checker found no excuse for that. The part of its list of violations that pytest printed shows nothing else.
A build and other jobs of chaos shared the eight cores, and the machine's load was about 210. The destination logged the move 1.35 s after the source, and lanes fell silent for 200 ms ten times in the next six seconds.
With the build over, the same seed passed 5 of 5 runs. A starved run on Debian 12, for comparison, had not ended after 200 s. So starvation is likely, and not proven. The test is unchanged.

## For whoever does this again
- Enter the root with `pivot_root`, and share /run/lock, which has the ledger of huge pages.
- libvirtd gives each QEMU all of the machine's cores, whatever `taskset` the tests run under.
