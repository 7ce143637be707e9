# A libvirtd that dies at its last command ends a paused domain that has arrived

**Fixed.** Cost: a domain that arrives paused completes only once the destination's libvirtd answers, or somebody resumes it, and its source holds the memory until then. The agent asks twice a second, and libvirtd logs an error for each question within its job. A command that already waits for the handover, such as `virsh save`, keeps libvirtd from answering, and so fails after 5 s and has to be given again.

Found by ourselves, by reading, and then staged. In a move with `--suspend`, the source's QEMU dies after the save. The destination's libvirtd dies after its last command, `migrate-set-capabilities`, and before it has noted that its job is over.
Both agents say `completed`. The next libvirtd ends the QEMU that has the only copy, and the domain's memory is lost. It takes both faults: with the source's QEMU alive, the domain ran on there.

**Cause.** The adapter takes that command for the end of libvirt's job, and answers its `resume`, so the source lets go. libvirt's own note comes later, and a libvirtd that finds the job unfinished ends a paused QEMU.

**Fix.** The agent resumes an unclaimed domain only once libvirtd's read-only socket has answered a question about its job. libvirtd refuses that during an incoming job, and after a restart it first deals with the job that it finds.
Until then the source keeps its copy, as it does [earlier in the job](libvirt-ended-an-unclaimed-domain.md). A claim ends the wait at once. A second attempt needs none, since its restore has ended before it begins.
That libvirtd behaves so was seen with 9.0 and 11.3, and not read in its source. One that answered within an incoming job would bring this bug back.

**Wrong guess.** The first idea was to read libvirt's status file. Only root may.

**Test.** `test_a_paused_domain_outlives_a_libvirtd_that_dies_at_its_last_command` in [test_libvirt_last_steps.py](../../../tests/libvirt/test_libvirt_last_steps.py), with libvirt 9 and 11.
