# The command exited with 0 when its output could not be written

**Fixed.** Cost: none.

Found by the audit, with `report -o -` onto a full disk.

**Cause.** Nothing looked at the errors of standard output.

**Fix.** A command that would have succeeded exits with 1, and says that it ran.

**Test.** `test_output_that_could_not_be_written_is_an_error` in [test_true_answers.py](../../../tests/reporting/test_true_answers.py).
