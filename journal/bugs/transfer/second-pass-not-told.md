# `--postcopy-after-precopy` could wait for ever

**Fixed.** Cost: none.

Found by a developer, when `test_the_disk_is_copied_along` timed out. On the code before, that test hung in 5 of 12 runs, four at a time on four cores.

**How it showed.** The move was still in precopy after 888 passes, and virsh had never asked for postcopy.

**Cause.** The proxy hears the agent's figures every 50 ms, and told libvirt only of the pass that it found. A short second pass was never told, and virsh seems to act on that number alone.

**Fix.** A second pass that was skipped is told before the present one.

**Wrong guess.** That a new check before the pause was hanging. The old binaries failed more often.

**Test.** `Leaving.LibvirtHearsOfTheSecondPassHoweverShortItWas`.
