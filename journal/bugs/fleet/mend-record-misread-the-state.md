# `mend-record` called a rescued instance active, and refused a paused one

**Fixed.** An independent test found both on a real Nova. The script took any state but `active` after a completed move for a fault, and always wrote `active`. It took a paused domain for a move that was still under way.

It now acts only on `active`, `paused`, `stopped` and `error`, and leaves a finished move alone unless the instance is in `error`. `stopped` is there since Nova stops an instance whose domain it finds shut off at the source.
A domain that does not run is accepted if the other host has none. No call tells paused from shut off. A host that takes the record over stores the power state, and the script goes by that. If the record stays, it goes by the power state that Nova last stored.

`tests/fleet/test_mend_record.py` runs the script on a stand-in for Nova's objects, and fails on the old script. Both cases were also run on the lab's Zed.
