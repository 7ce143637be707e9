# A fence that the hosts do not share is listed as one

**Partly fixed.** Cost: a VM that comes from a host whose fence had failed is listed as unfenced until it has moved on, and leaves as one without a fence.

Found by reading, and then shown. Each host had a directory of its own, as without the mount. `pageferry check` called the VM fenced before and after its move.

**Cause.** A VMM asked only whether it could write a mark.

**Fix.** A source names its state in every mark that it has. So a destination that finds it in none says that its last host shares no mark with it.
This had once been rejected, since each block migration would say so. But there it is true.
A new image ends that verdict, since it may be shared. At first it did not, and a tester's failover needed an operator's word.

**A domain's first move** to such a host still left a record that silence overrules, and a boot on its former host ran it twice. `pageferry run` [finds that out for itself](unfenced-vm-is-recorded-as-fenced.md), but the emulator asks before QEMU has opened any disk.
Now the agent keeps a record that it has left to the fence. Once the machine is built, the adapter looks at the marks, and asks again as an unfenced VM if a disk keeps none, or if a mark has the departure's state as still fresh, or says that the VM has left that image.

| not chosen | why |
| --- | --- |
| The destination tells the source that its marks lack the VM | It says nothing of what happens after the move, and needs both adapters to be new |
| The rule of `pageferry run`, for which any image without a later entry is suspect | Nova makes a local disk anew in an evacuation, and that would have needed an operator's word |
| Any fresh saved state | A domain that its next host has saved at a shutdown would have needed one too |

At first it also refused a start at the source while the move was open there and had handed nothing over, whose saved state is fresh for that very reason. Four older tests caught that.

It costs such a boot a second wait of 3 s, and the refusal comes after QEMU has opened the disks.

**What is left.** Before a VM's first move nothing can tell, and a move says nothing of a third host. No fix is possible on one host: a folder that it exports and one that it does not look the same from there, and the host that would boot the VM may not exist yet. `test_a_vm_that_has_not_moved_is_listed_as_unfenced_if_its_directory_is_not_shared` is expected to fail.

**Test.** `test_but_a_full_mark_refuses_none_that_was_saved_without_it` in [test_fence_gaps.py](../../../tests/fence/test_fence_gaps.py), and `test_a_fence_that_the_hosts_do_not_share_admits_no_boot_in_silence` in [test_libvirt_guarded_boots.py](../../../tests/libvirt/test_libvirt_guarded_boots.py).
