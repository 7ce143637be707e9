# `check` said "ready" of a host whose agent could move nothing

**Fixed.** Cost: one more call in the agent's API. `check` now fails between a change of the files and the restart or reload, and on a host with `sources = []`. The agent logs its calls at the VMMs' socket.

Found by an independent tester, whose case was lost. We then tried the ways that we could think of in which a host is unfit, and these got through:

- The agent ran with older settings or certificates than the files had, or without TLS.
- The launcher's program, or that of `libvirt.migrate_command`, was missing. The runbook sends operators to `check` for just that.
- `migration.sources` was empty, as the packages ship it.
- `state_dir` could not be written, or the agent had too few descriptors for any move.
- The VMMs' socket was deleted, or its directory closed to them.
- The certificate was an operator's.
- No planner had been heard, libvirtd could not be called, or the metrics' port was taken. These three are warnings.

**Cause.** `check` read the files, and asked of the agent only that it answers.

**Fix.** The agent answers `Examine` with what it has read, and tries the rest itself, under its own user, sandbox and limits. `check` calls the VMMs' socket as the library does.

**Not seen by it.** A firewall between the hosts, and a launcher that has yet to fail since the agent started: to try one would start a VMM. So it says that only a move tries these, and its verdict is "No problem found on this host" where it was "This host is ready".
A launch that has brought no VMM is a warning until another does, and so is a libvirtd that is older than `qemu.conf`: `test_check_tells_of_a_libvirtd_that_was_not_restarted`.

That warning first hid what the file lacks, which an older test caught.
It also warns if the agent may run on cores that Nova has dedicated since `adopt`: `test_check_tells_when_novas_cores_have_changed`.

**Domains that cannot move.** On an adopted host with a plain flavour or vhost-user, `check` said "ready" and counted those domains as attached, and only the JSON of `list --vms` had the reason. Both now name each domain with what its QEMU has told. That is a problem, unless the domain needs only `--tls` and libvirt may have certificates for it. To make that a problem too would fail `check` for ever on a sound host with Nova's native TLS.

**Tests.** [test_check.py](../../../tests/service/test_check.py), and `test_check_names_a_domain_whose_move_would_be_refused`.
