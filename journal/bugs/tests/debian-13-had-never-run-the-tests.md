# The tests had never run on Debian 13

**Partly fixed.** The packages built there, so we took the rest for granted. `./dev build` did not even end, and the first 300 or so of libvirt's 440 tests had 18 failures.

| what failed | cause | cure |
| --- | --- | --- |
| The build | GCC 14 warns that a test's helper hides a virtual method | Renamed |
| Two tests of the last release | b1b81e6d does not compile there | Three lines, in lab/ports |
| Six tests of DIMMs, two of them **with other bytes at the destination** | That kernel onlines a plugged DIMM, so the guest had written over the test's mark, and would not give the DIMM back | The guest boots with `memhp_default_state=offline`. All then pass, with the bytes the same |
| Five of the emulator's link | The test named QEMU 7.2's machine type | It asks libvirt |
| A pool's volume | libvirt 11 packs its storage driver apart | `./dev` installs it |
| A fallback without postcopy, and a domain of an odd size | Neither can happen: libvirt 11 gives QEMU /dev/userfaultfd, and QEMU 10 starts no such domain | Skipped there |
| libvirt's events | After an abort, the destination has `Shutdown Finished` with QEMU's own mover, and not with ours | **None.** A known issue, with an expected failure |
| test_a_domain_is_ordinary_again_after_the_sources_libvirtd_hung_at_the_offer | Its staging never sees QEMU save the devices | **Not traced** |

**Still not run there:** the rest of libvirt's tests, all other system tests, the unit tests, `./dev chaos libvirt` and `./dev package --try`.
