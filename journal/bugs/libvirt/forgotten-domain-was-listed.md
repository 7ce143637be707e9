# A domain that libvirtd had forgotten was listed, and held up a drain

**Fixed.** Cost: each listing asks the kernel who has locked each domain's pid file. Where nobody has, it asks libvirtd too, and waits up to 100 ms for that once in 2 s.

**How it showed.** On Debian 13, `test_the_fleet_hears_of_a_domain_that_virsh_has_left_paused` failed in 2 of 3 runs on crowded cores. An incoming QEMU is killed while virsh's last call waits for the destination's libvirtd.
Afterwards that host listed db1 as "running or paused", with the id of a dead process, while `virsh list --all` showed nothing. The drain of the source never ended: "every host with room for it has a VM of its group".

**Cause.** libvirt 11.3 had dropped the domain, and left `db1.xml` and `db1.pid` in /run/libvirt/qemu. The agent took such files to mean a domain until libvirtd removed them. That libvirtd behaves so was seen, and not read in its source.

**Fix.** The files count unless nobody holds the pid file's lock and libvirtd answers that it has no such domain. Any other answer, or none, leaves the domain listed. The finding is kept until the file is written again.
To go by the dead QEMU alone would be shorter. But a domain would then leave the list before libvirtd has dealt with its end, and be missing while it starts.

**Wrong guess.** That the planner had not heard of the resume.

**Test.** `test_a_domain_is_not_listed_once_libvirtd_has_forgotten_it_but_left_its_files` in [test_domain_fates.py](../../../tests/libvirt/test_domain_fates.py). The test that showed the bug then passed 8 of 8 runs.
