# An `uncordon` whose answer was lost ended another operator's later cordon

**Fixed.** Cost: the intent lists the latest 256 such orders.

Suspected by an independent tester of the operator's side, by reading.

**How it showed.** The order was carried out, and the command got no answer. Somebody cordoned the host again. The command then tried once more, with a fresh ticket, and undid that. `rollout resume` could pass over a new pause in the same way.

**Cause.** A ticket voided a try that came late, but nothing tied the tries of one command together.

**Fix.** They bear one number, and the intent notes it.

**Tests.** `test_an_uncordon_whose_answer_was_lost_ends_no_later_cordon`.
