# A VMM's detach was lost behind its own orders

**Fixed.** Cost: `pageferry_steer()` fails once an agent has left half a socket of orders unread, where it failed at a full one.

Found by an independent tester of the connectors.

**How it showed.** The destination's agent was stalled for 16 s, and the domain came by QEMU's own migration. `list --vms` then showed it twice, as arriving and as running.

**Cause.** Orders, twenty a second, had filled the socket, and the detach did not fit. Its process lived on, so the agent kept it.

**Fix.** Orders leave half of the socket free. They are repeated anyway, and nothing else is.

**Test.** `ManagerTest.OrdersThatLieUnreadLeaveRoomForTheDetach`.
