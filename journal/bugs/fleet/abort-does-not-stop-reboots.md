# Neither `rollout abort` nor `cordon` stopped the reboots

**Fixed.** Cost: after an abort, its unpatched hosts are granted no reboot until a rollout is started.

Found by the audit.

**How it showed.** With the default `unplanned_reboots = 1`, all hosts rebooted into the patch of an aborted rollout, one at
a time. A cordoned host kept a turn that it had asked for.

**Cause.** Outside a rollout any host got a turn by asking, and reboot agents never stop asking. Our own rollouts all set the
limit to 0.

**Fix.** A cordon takes back any turn. A cordoned host gets none by asking, nor does one that an aborted rollout has left
unpatched. The chaos and the new tests use the default.

**Tests.** `test_a_cordon_a_pause_and_an_abort_each_stop_what_they_are_to`, `Rollout.ACordonedHostHasNoTurnByAsking`.
