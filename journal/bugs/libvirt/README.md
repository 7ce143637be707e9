# Bugs: libvirt

`./dev journal` writes this table.

| bug | state |
| --- | --- |
| [A disk command and the handover of a paused domain wait for each other](snapshot-and-handover-wait-for-each-other.md) | open |
| [A late order of postcopy reached the domain's next move](late-order-reaches-the-next-move.md) | partly fixed |
| [A paused domain without a dirty log is refused](paused-domain-needs-a-dirty-log.md) | partly fixed |
| [libvirt gives a shared image back to root if it has not ended the source itself](shared-image-given-back-to-root.md) | partly fixed |
| [Over ssh, libvirt lost the reason for a refusal](ssh-loses-the-reason.md) | partly fixed |
| [A thin domain swelled whenever QEMU read it](thin-domain-swelled-when-qemu-read-it.md) | partly fixed |
| [A manager's leave to slow the guest was read only from its first order](a-managers-leave-to-throttle-was-read-once.md) | fixed |
| [`abandon` at the destination destroyed both copies of a domain that only waited for libvirt](abandon-lost-an-unclaimed-domain.md) | fixed |
| [`pageferry migrate` said that an abandoned domain had moved](abandoned-domain-said-to-have-moved.md) | fixed |
| [An abort that crossed the offer of a paused domain lost it](abort-crossed-the-offer.md) | fixed |
| [An abort of a parallel move hung or crashed QEMU under the agents' key](abort-of-a-parallel-move-hung-under-the-key.md) | fixed |
| [An aborted move set a paused domain running](aborted-move-ran-a-paused-domain.md) | fixed |
| [`adopt` did not name a domain with a user of its own, which then stopped moving](adopt-misses-a-domains-own-user.md) | fixed |
| [Moves of domains that pageferry did not carry left no record](attempts-left-no-record.md) | fixed |
| [The packaged move of a busy domain never ended](busy-domain-stayed-in-precopy.md) | fixed |
| [Two commands by the monitor at the end of a paused move lose the domain](capabilities-by-the-monitor-lose-a-paused-domain.md) | fixed |
| [A destination wrote to the disks of a domain that it never got](claim-wrote-the-disks.md) | fixed |
| [A `cont` by the monitor at the end of a paused move loses the domain](cont-by-the-monitor-loses-a-paused-domain.md) | fixed |
| [A move that fails in the blackout leaves the domain defined at the destination](definition-left-at-the-destination.md) | fixed |
| [A domain that is no whole number of huge pages could not move](domain-of-an-odd-size-was-stranded.md) | fixed |
| [A drain slowed libvirt's guests, and its deadline did nothing for them](drains-slowed-domains-and-ignored-deadlines.md) | fixed |
| [The dry run of every domain said that it would not move](dry-run-of-a-domain.md) | fixed |
| [A drain's dry run promised a domain that QEMU cannot migrate](dry-run-promised-a-blocked-domain.md) | fixed |
| [`status` showed an earlier move as the one that QEMU had just made](earlier-move-passed-for-qemus-own.md) | fixed |
| [pageferry-qemu ran itself for ever](emulator-ran-itself.md) | fixed |
| [A destination that had been told to exit took the domain with it](exiting-destination-took-the-domain.md) | fixed |
| [A domain that was destroyed in QEMU's own precopy ended as failed or unknown](exiting-qemu-broke-its-own-precopy.md) | fixed |
| [A domain that the agent cannot look at passes for another](failed-look-passed-for-another-domain.md) | fixed |
| [`pageferry migrate` said that a domain stays, and libvirt then moved it](failed-order-moved-the-domain.md) | fixed |
| [A domain that would not resume held `virsh migrate` for ten minutes](failing-resume-held-virsh.md) | fixed |
| [A domain that libvirtd had forgotten was listed, and held up a drain](forgotten-domain-was-listed.md) | fixed |
| [One more failed move hid that a paused copy may be stale](later-failure-hid-a-stale-copy.md) | fixed |
| [On libvirt 11.3, no move ran on pageferry, and each with --postcopy failed](libvirt-11-could-not-move.md) | fixed |
| [Under libvirt 11, a paused domain's QEMU took disks that were not its own](libvirt-11-takes-the-disks.md) | fixed |
| [libvirt ended a domain that had been handed over unclaimed](libvirt-ended-an-unclaimed-domain.md) | fixed |
| [libvirt ends the source of a paused move whose destination has just died](libvirt-ends-the-copy-that-stayed.md) | fixed |
| [libvirt does not notice that the link names another QEMU](libvirt-misses-another-qemu.md) | fixed |
| [A host and domains that pageferry could not serve looked like any other](libvirt-not-set-up-looked-ready.md) | fixed |
| [A libvirtd that dies at its last command ends a paused domain that has arrived](libvirtd-dies-at-its-last-command.md) | fixed |
| [A VM that has a manager gets no second attempt](managed-vm-gets-no-second-attempt.md) | fixed |
| [A VMM that could not load a managed VM never made way](managed-vmm-never-made-way.md) | fixed |
| [The documented way to keep memory private failed](masking-the-tmpfs-failed.md) | fixed |
| [A domain named "db " kept the domain "db" from moving](name-with-a-blank-hid-a-domain.md) | fixed |
| [A name with two addresses failed a move](names-with-two-addresses-failed-a-move.md) | fixed |
| [Another domain of its name overwrote the XML of a kept domain](namesake-overwrote-a-kept-xml.md) | fixed |
| [A kept domain was given up for an unrelated one that had come and gone](namesake-that-has-gone-loses-a-domain.md) | fixed |
| [With no thread to be had, a domain was killed as it arrived natively](no-thread-killed-a-domain.md) | fixed |
| [`pageferry migrate 1` moved another domain](numbered-domain.md) | fixed |
| [A domain of an odd size lost its transparent huge pages](odd-size-lost-its-huge-pages.md) | fixed |
| [A restarted agent noted an offer again for a moment, though it knew of a namesake](offer-noted-again-beside-a-namesake.md) | fixed |
| [A grant that was on its way to a host outlived that host's turn](offer-outlives-its-turn.md) | fixed |
| [A restarted agent took an offer back while libvirt was ending the source](offer-taken-back.md) | fixed |
| [An order for a domain that was moving already hid the real move](order-hid-the-move-under-way.md) | fixed |
| [The phase of an ordered move fell from postcopy to handover](ordered-move-fell-back-to-handover.md) | fixed |
| [The packaged mover could never move a paused domain](packaged-mover-and-a-paused-domain.md) | fixed |
| [The packaged mover moved instances behind Nova's back](packaged-mover-moved-novas-instances.md) | fixed |
| [A paused domain needed `take-over` after a restart of the source's agent](paused-domain-needed-take-over.md) | fixed |
| [A domain that libvirt had left paused was said to run on](paused-domain-said-to-run-on.md) | fixed |
| [A domain that was to stay paused never finished its move](paused-domain-waited-for-a-claim.md) | fixed |
| [A domain with a plugged virtio-mem could neither move nor be restored](plugged-virtio-mem-was-never-restored.md) | fixed |
| [Preallocated memory on small pages arrived thin](preallocated-memory-arrives-thin.md) | fixed |
| [QEMU's own postcopy lost a domain on the emulator's tmpfs](qemus-postcopy-lost-a-domain-on-the-tmpfs.md) | fixed |
| [A host was granted a reboot while the planner's own order was bringing it a domain](reboot-under-an-arriving-domain.md) | fixed |
| [A domain that came back from a dead destination stayed paused](refused-cont-was-forgotten.md) | fixed |
| [A reset at the destination blocked the handover of a paused domain](reset-blocked-the-claim.md) | fixed |
| [A restart of the agent forgot an accepted `postcopy` of a domain](restart-forgets-an-order-of-postcopy.md) | fixed |
| [A restart forgot that QEMU's own migration had moved a domain](restart-forgot-qemus-own-migration.md) | fixed |
| [One failed move barred a paused domain from every later order](restored-paused-domain-was-barred.md) | fixed |
| [libvirt ended a domain's destination when its source's QEMU died in the blackout](saved-domain-lost-with-its-qemu.md) | fixed |
| [A second drain destroyed a paused domain](second-move-aborts-a-paused-domain.md) | fixed |
| [A second domain took the huge pages of the first, which then crashed](shared-huge-pages-lost-their-reservation.md) | fixed |
| [A claim outlived the command and the host that made it](stale-claim.md) | fixed |
| [A domain's old copy ran after the domain had been started afresh](stale-domain-ran-after-a-fresh-start.md) | fixed |
| [A stalled libvirtd let a drain move a domain that was left paused](stalled-libvirtd-let-a-paused-domain-move.md) | fixed |
| [A suspend froze a domain without a dirty log for good](suspended-domain-never-switched-over.md) | fixed |
| [A domain that was suspended in mid-move stood still after the move had failed](suspended-domain-stood-still-after-a-failure.md) | fixed |
| [A move that waits for a manager's claim is said to finish by itself](unclaimed-move-said-to-finish-by-itself.md) | fixed |
| [`adopt --undo` leaves its diversion if QEMU was put back by hand](undo-leaves-our-diversion.md) | fixed |
| [The verdict said "cannot move" of a domain that moved](verdict-had-its-own-rule-for-clear-text.md) | fixed |
| [A domain that uses its video memory no longer moved](video-memory-stops-a-move.md) | fixed |
