# Under libvirt the status gave three times the true blackout

**Fixed.** Cost: none. `explain` still starts at the order to pause, and names the difference.

Found by the audit. The documents had admitted 20 to 40 ms.

**How it showed.** The vCPUs stood for about 70 ms, and the status said over 200.

**Cause.** It counted from the order to pause. QEMU is then asked about each virtio queue while the guest runs on, and a guest agent's channel brings 64.

**Fix.** The source's status, its metric and its report count from when the VMM says that the vCPUs stopped. An agent that has restarted since does not know that, and counts from the order.
The questions take as long as before.

**Test.** `test_the_status_counts_as_blackout_only_what_follows_the_guests_stop`.
