# Upgrading the agent first, as the guide says, un-adopted the host

**Fixed.** Cost: a changed sample of `agent.toml` is no longer offered at an upgrade.

Found by an independent tester. apt exited with 0, and the host's new domains then moved by QEMU's own migration, in the clear. Upgrading all packages at once stopped instead at dpkg's question about `agent.toml`.

**Causes.** `pageferry-qemu` asked for exactly its own agent, so apt removed it and `pageferry-libvirt`, whose removal runs `adopt --undo`. And `agent.toml` was a conffile that every host must edit, so any change of a comment asked on every host.

**Fix.** The adapter takes a later agent. The last release's adapter cannot be changed, so the agent `Provides` that release's version of itself. The sample lies in `/usr/share`, and is copied once.
Telling users to pass `--force-confold` would have left the default broken, and restoring the old sample would have kept a comment that is no longer true.

**Tests.** [test_package_upgrades.py](../../../tests/service/test_package_upgrades.py). Its first test also fails if `lab/RELEASE` moves on without that `Provides`.
