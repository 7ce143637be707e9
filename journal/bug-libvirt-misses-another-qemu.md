# libvirt does not notice that the link names another QEMU

**Open.** The guide now has the one command that makes it notice.

Found by the audit.

**How it shows.** After `/etc/pageferry/qemu` or its target has changed, libvirt goes on with the old QEMU's machine types and options, also after a restart.

**Cause.** libvirt asks again only when the emulator's own file changes, and that is `pageferry-qemu`.

**What was weighed.** Nothing of ours runs as root at that moment, so nothing can touch the file. A path unit of systemd's could, but would miss an upgrade of the target. Refusing to start domains
while the link is newer would turn each such upgrade into an outage. Neither was built.

**Test.** `test_libvirt_notices_when_the_link_names_another_qemu` is expected to fail without the `touch`, and passes with it.
