# An edited `move-domain` stopped the upgrade

**Fixed.** Cost: going back to 17adea34 keeps today's script, which there cannot order postcopy by itself.

Found by an independent tester. An unattended `apt-get install -y` exited with 100, and left `pageferry-libvirt` unconfigured, on each host that had edited the script. The guide tells sites to edit it, and Nova's must.

**Cause.** It was a conffile, and it has changed since the release. We had [cured that for `agent.toml`](upgrading-the-agent-first-unadopts.md), and not looked for another.

**Fix.** The sample lies in `/usr/share`. Unlike `agent.toml`, an unedited script must be renewed, since the release's moves Nova's instances behind its back. So the package replaces it if it has the release's checksum.
`ucf` does the same, but would add a dependency and a migration of its own for one file.

**Test.** `test_an_upgrade_renews_move_domain_or_keeps_it_and_asks_nothing` in [test_package_upgrades.py](../../../tests/service/test_package_upgrades.py). It also fails if `lab/RELEASE` moves on and the script has changed, without that release's checksum.
