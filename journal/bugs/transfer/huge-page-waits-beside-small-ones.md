# A huge page waits a little too long beside faults on small pages

**Open.** `./dev sim --family orphans --seed 725844060 --trace` breaks "fault service": a vCPU waits 161 ms for a page of 2 MiB, where 160 would do.
The link has 1 Gbit and one urgent lane, and the VM has pages of both sizes. No answer is wrong. d7f2b579 passes that seed. The cause is not traced.
