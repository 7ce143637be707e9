# libvirt does not notice that the link names another QEMU

**Fixed.** Cost: five units of systemd's in the package, a second more before libvirtd starts at boot, and a needless look at QEMU whenever a file in `/etc/pageferry` changes.

Found by the audit.

**How it shows.** After `/etc/pageferry/qemu` or its target has changed, libvirt goes on with the old QEMU's machine types and options, also after a restart.

**Cause.** libvirt asks again only when the emulator's own file changes, and that is `pageferry-qemu`.

**Fix.** A path unit watches the link, its target and the default QEMU, and touches `pageferry-qemu`. So does each boot. It follows the change by up to 2 s, and nothing of ours can be asked sooner:
libvirt decides by `stat` alone. A host without systemd still needs the `touch`.

**Failed attempt.** With all three watches in one unit, a busy systemd missed a link that was replaced at once, as CI showed. The old link's own event makes it renew all of that unit's watches, which drops the folder's event. The folder now has a unit of its own.

**A hole in that fix.** An independent tester replaced a link further on the way, as `update-alternatives` does, and no unit fired. A timer now resolves the link once a minute. `test_so_it_does_of_a_link_further_on_the_way` shows that.

**Wrong guess.** A path unit was first ruled out, in the belief that it would miss an upgrade of the target. It follows the link.

**Test.** `test_libvirt_notices_when_the_link_names_another_qemu` runs the package's units under a systemd of their own, beside a real libvirtd. `./dev package --try` checks that they are installed and on.
