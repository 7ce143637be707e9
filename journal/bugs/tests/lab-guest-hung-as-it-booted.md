# The lab's guest now and then hung as it booted

**Fixed.** Cost: none. It was a fault of the tests, and not of pageferry.

Found by ourselves: one of 200 tests under libvirt waited in vain for its guest to boot, before any move.

**How it showed.** In a loop of boots on overloaded cores, 2 of 323 hung. In both, the first vCPU waited for the second to come online, and the second spun in Linux's check that their TSCs agree, waiting for the first to join it.

**Cause.** Each vCPU skips that check if the TSC is marked unstable. Most likely the kernel's watchdog marked it so between their two looks, which an emulated guest on a busy host invites.

**Fix.** The guest boots with `tsc=reliable`, which turns off both the watchdog and the check. A domain that does not boot now shows its console and registers.

**Wrong guess.** That it was TCG's known hang on a kernel that patches its own code.

**Test.** None of its own, since it takes hundreds of boots.
