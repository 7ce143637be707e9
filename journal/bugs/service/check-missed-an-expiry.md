# `check` gave ten years to a certificate that expired tomorrow

**Fixed.** Cost: none.

Found by the audit, with a host's file that held its chain.

**Cause.** It took the latest expiry in the file.

**Fix.** It takes the earliest in the chain that peers verify, as the metric does.

**Test.** `test_check_warns_of_a_certificate_that_expires_before_its_chain` in [test_true_answers.py](../../../tests/reporting/test_true_answers.py).
