# A scrape from another machine was cut short

**Fixed.** Cost: none.

Found by the audit. Over a link with any delay, the metrics' answer ended in a reset. Over loopback, where all tests scraped, it arrived.

**Cause.** The port's sockets are made like those of lanes, which reset as they are closed and drop what is unsent.

**Fix.** A connection that gets an answer is closed gracefully.

**Test.** `test_a_scrape_from_another_machine_arrives_whole` in [test_true_answers.py](../../../tests/reporting/test_true_answers.py).
