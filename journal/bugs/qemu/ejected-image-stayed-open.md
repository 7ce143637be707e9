# An ejected image stayed open until all of it had been read

**Fixed.** Cost: one `readlink` in 250 ms for each reading that is under way.

**How it showed.** An ISO of 400 MiB stayed open for 12 to 14 s after `eject`. At that rate, 100 GiB would keep a file system mounted for 50 minutes.

**Cause.** The thread that hashes a base has a descriptor of its own, and nothing told it that the node had gone.

**Fix.** The thread ends once no other descriptor of QEMU's is open on that file. That covers every way in which an image goes: an eject, an unplug, a stream or a commit.

**Not chosen.** To list QEMU's nodes, which takes the big lock. To follow the monitor's commands, since a job drops an image long after its command.

**Test.** `test_an_ejected_image_is_closed_before_all_of_it_has_been_read`.
