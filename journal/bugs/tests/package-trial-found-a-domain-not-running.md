# The trial of the packages once found a domain not running

**Open.** The cause is likely, and not shown. The trial is not part of CI.

Found by `./dev package --try` on c799dd65, at a load of about 60 on 32 cores. After three moves and a purge, `virsh domstate` did not say `running`. The trial kept neither the state nor the logs. With the same packages, a second trial said `running (migrated)` before the purge and after it.

**The likely cause** is the trial's `--timeout 1 --timeout-suspend`, just after `adopt` has restarted libvirtd. A domain that is suspended before libvirt has begun its move arrives paused, and rightly so.
We suspended a domain at 30 moments, 40 ms apart, from the start of `virsh migrate`. Only at the first did it arrive paused, and libvirt had then sent no `cont`. None was lost.
We first guessed at a slow destination, but a libvirtd that stood still there for 2 s changed nothing.

The assertion now says the state and its reason.
