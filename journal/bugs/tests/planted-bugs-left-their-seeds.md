# The simulator had stopped catching three kinds of bug

**Fixed.** A planted bug that shows in few seeds names one, and its test searches up to 100,000 from there. Each change of the core's timing may move it, so such a test grows slow, and then fails, with no fault in the change.

| bug | before | what aims at it now | now |
| --- | --- | --- | --- |
| `dead_agent_heard` | none of seeds 1 to 8,000, nor its own | A stall of half the bulk connections, old and new, across a restart of the source, in a pass that outlasts the stall | 6 of the first 1,000 |
| `held_loan_after_recall` | not its own seed, nor any in five minutes of search | A VMM that hangs while pages are taken back, with 150 vCPUs and a budget of 1,400 KiB | 5 of the first 3,000 |
| A lone fault that is placed twice, planted for the trial only | "placed once" broke in 29 of 300 seeds, and in 15 more only the core's own assertion noticed | The thread that serves traps places for them before it reads on, so any placing after a read is for a frame | 44 of 300 |

Each of the first two adds a VM to one seed in 50 of the family `mishaps`.

**What did not work.** With the seed's own number of bulk lanes, which is often one or two, only 1 of 15 aimed seeds caught `dead_agent_heard`. Those seeds now have eight.
A first guess for held loans, 32 busy vCPUs, caught none in 2,000 seeds. We then played a grid of 100 shapes. The best has about one fault for each vCPU in the whole move, and a budget that such faults just use up.

**Still rare.** `state_sent_once`, `last_answer_is_dropped`, `unheard_is_unloaded` and `dead_vmm_is_asked_for_ever` were each found after 3,500 to 10,000 seeds. Their tests name those seeds. They deserve an aim too.

"Placed once" still misses one case: a frame of patches that waits for another lane's write, while a trap for its page is taken.
