# The documented way to keep memory private failed

**Fixed.**

Found by an independent test. While a domain ran on the tmpfs, `systemctl mask --now run-pageferry.memory.mount` failed, and later domains were still shared.

**Cause.** systemd masks the unit first, which drops its `LazyUnmount=yes`, and then finds the mount busy.

**Fix.** The package does not enable the unit, so nothing has to be masked. The documents give `systemctl disable --now`, which keeps the unit's settings.

**Test.** `small_pages_are_shared_only_while_the_operator_has_the_tmpfs_enabled`, a claim of `./dev package --try`.
