# The upgrade of a planner stopped at dpkg's question

**Fixed.**

Found by an independent test. An unattended upgrade of `pageferry-planner` failed, and left the package unconfigured.

**Cause.** `planner.toml` was a conffile. Every planner edits it, so dpkg asks whenever the sample changes.

**Fix.** As for `agent.toml`, the sample is in `/usr/share/pageferry`, and `postinst` installs it if there is no file. The header `[nova]` stays as it is, since the guide's steps only uncomment the key below it.

**Cost.** On a planner that was first installed with this release, dpkg asks about the file at a rollback to fa98b1fa.

**Test.** `test_an_upgrade_asks_nothing_about_the_hosts_configuration[planner]`.
