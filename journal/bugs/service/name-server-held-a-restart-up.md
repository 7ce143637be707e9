# A name server that did not answer kept an agent from stopping

**Fixed.** Cost: a thread for each look-up of a name. Addresses need none.

Suspected by the audit, which saw SIGTERM take 4.8 s twice, and reproduced with a resolver that never answers.

**How it showed.** The agent had stopped its migrations, so guests in postcopy waited, and no other agent could start until the look-up had ended.

**Cause.** It joined the threads that were in the resolver: that of a VMM with a manager's order, and those of the lanes.

**Fix.** Each look-up runs on a thread that a stopping agent leaves behind. A manager's order that is cut short so is not refused, and the next agent obeys it.

**Test.** tests/service/test_slow_names.py.
