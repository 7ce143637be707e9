# The default rate of the link

**Problem.** `link.rate` was 25 Gbit unless an operator set it, and [a rate that is too high](tcp-settings.md#between-separate-machines) makes faults several times as slow.

**Options.** Take the speed of the interface with the default route, of the fastest one, or of those that the agent listens on. None was timed.

**Choice.** The last. The default route often leads over a slow management card, and the fastest card may be the tenants'. Only hardware is asked, since a veth or a tap makes its speed up.

Where the interfaces differ, we first took the fastest, up to 25 Gbit. That gave 25 to a host with two links of 100 whose MTUs differ. It is now the nearest to 25 Gbit within their range.

Only unit tests cover this, on a made-up `/sys`. It has not run on a card that tells its speed.
