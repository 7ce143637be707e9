# The workload of chaos was made smaller after a seed had failed

**Fixed.** Cost: episodes with the large VM take longer. One took 142 s for 109, beside the old code on a crowded machine.

Found by the audit. After `chaos --packets` seed 7000 had not ended within 60 s, the large VM's writes were confined to 40 of its 272 MiB in place of 204, and the seed was not listed. The rule on fault tests forbids that.

**Fix.** The workload is restored, and the seed is in `lab/seeds.txt`. The audit found that move slow and not hung. It passes with the checker as it was, so that is unchanged.

**Test.** `test_random_faults_break_no_promise[packets-7000]`.
