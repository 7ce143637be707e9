# A failed offer with postcopy left libvirt a job that never ended

**Fixed.** Cost: between the handover and the destination's word, a `cont` at the source waits where it used to fail at once.

Found by a soak, as seed 425339926 of `./dev chaos libvirt --moves 3`, and explained by the audit.

**How it showed.** After one fault between the offer and the claim, the VM rightly ran on at the source. But libvirt still believed in postcopy: the domain could not be moved
or saved, and once paused it could not be resumed. The guide had an operator edit libvirt's status file, and the chaos's referee did the same and passed the try.

**Cause.** The proxy said "postcopy-active" at the offer, while the source could still take the VM back. To libvirt that word is final.

**Fix.** The offer is "completed", which sends libvirt on to the destination just as well. "postcopy-active" comes only when the destination has said that it owns the VM,
since until then it may still refuse it. The referee no longer repairs a postcopy, so such a domain fails the run.

**Test.** The four under "An offer with postcopy that comes to nothing" in `tests/libvirt/test_libvirt_handover.py`, and `Leaving.LibvirtHearsOfPostcopyOnlyWhenTheVmCannotComeBack`.

**Wrong guess.** [We had concluded](../../measurements/libvirt-evidence.md) that nothing we could say on the monitor ends that job. That is true only once the word has been said.
