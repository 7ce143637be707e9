# An `uncordon` whose answer was lost ended another operator's later cordon

**Fixed.** Cost: the intent lists the latest 256 orders.

Suspected by an independent tester of the operator's side, by reading.

**How it showed.** The order was carried out, and the command got no answer. Somebody cordoned the host again. The command then tried once more, with a fresh ticket, and undid that. `rollout resume` could pass over a new pause in the same way.

**Cause.** A ticket voided a try that came late, but nothing tied the tries of one command together.

**Fix.** They bear one number, and the intent notes it.

**Tests.** `test_an_uncordon_whose_answer_was_lost_ends_no_later_cordon`, and [test_fleet_retries.py](../../../tests/fleet/test_fleet_retries.py).

**Failed attempt.** At first only `uncordon`, `rollout start` and `resume` were noted. An independent tester of the operator's side then had `accept-intent` lift a second stop, `drain` and `uncordon --forget` end a later cordon, and `rollout abort` end the next rollout.
A `resume` whose refusal was lost went on over the lost VM that it was to tell of, and a `rollout start` watched the rollout that had replaced its own. Now every order is noted, a refusal is logged and repeated, and the watch goes by the name that it was given.
For a moment only orders that had changed something were noted, so a needless `resume` or `uncordon` could lift the next stop. Found by an independent tester of the fleet's fixes.
