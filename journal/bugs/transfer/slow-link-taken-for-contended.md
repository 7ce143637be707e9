# A free link of 0.5 Gbit or less was taken for contended, and halved

**Fixed.**

Found by an independent test, on crowded cores.

**How it showed.** On a link of 0.2 Gbit with TLS and no other traffic, a postcopy took 2.5 s for a forecast of 1.4. `explain` said that the link was contended. A cap on postcopy was overrun, or throttled a guest for nothing.

**Cause.** A frame's time in the link's queue is measured up to when the destination has its header. Under TLS that can be read only once the frame's first record of 16 KiB is whole, which takes 650 µs at that rate. `RoundTrip` allowed a large frame 60 µs more than a small one.
So even a frame that went alone seemed to have met a queue, which is the very sign of others' traffic.

**A wrong guess.** The tester and we both suspected the crowded cores, or a late emulator. A log of every report ruled that out: lone frames of bulk were always 500 to 700 µs late, and lone frames of 4 KiB between them mostly under 200.

**Fix.** A frame is also allowed the time of its first record at the link's rate, as far as frames are seen to need it. That postcopy now takes 1.35 to 1.47 s in four runs. At 25 Gbit the allowance is 5 µs.
A first version never reported less than no queue. That hid the planted bug `queue_taken_for_the_path` from the simulator.

**Cost.** Where the rate is taken for too low, a queue of one record's time can be missed until it has risen.

**Test.** `SlowFlowTest` failed at 0.2 and 0.5 Gbit without the fix, and checks that a real queue is still found. The simulator delivers a header ahead of its payload, so it never showed this.
