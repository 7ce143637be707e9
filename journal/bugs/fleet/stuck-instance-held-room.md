# One stuck instance kept another host from its turn

**Fixed.** An independent test found it. An instance was rescued, or had no valid host. The planner still held room for it on another host, and a host that expects a VM gets no turn.

The planner now holds no room for an instance that Nova will not move, or has found no host for. `UnderNova.NoRoomIsHeldForAnInstanceThatNovaWillNotMove` shows it.
