# The judges excused too much, and blamed wrongly

**Partly fixed.** Cost: the agents' history reads how long its agents' threads have waited for a core, ten times a second.

Found in [the checks of the promises](../../measurements/promises-checked.md), and by reading.

| excuse | now |
| --- | --- |
| Any timeout of 3 s or less | The record must show where half of that time went: faults, callbacks, the state's wire time, or waits for a core |
| The histories said `abandon --not-running-elsewhere` whenever a boot asked for that | The VM must have left that host without a fence or a manager, and a host on its way must have been troubled, or have had the VM or an open move. The fleet's history asks for an open move |

Each of the agents' two rules has a forgery in the self-test. No real boot in those runs asked for the word, so that rule has judged only its forgery. On crowded cores, the waits still excuse most short timeouts.

These were false alarms, and their cures make a judge looser. The first two were mended by reading, since their records are gone.

| false alarm | now |
| --- | --- |
| "This host's disk has missed the end" was taken for a move's reason | It counts as no reason, which only a bad disk excuses |
| A destination's `unknown` was held against VMMs that were started afterwards | Those count once they have begun to load the VM |
| A destination's `unknown` gave way to a `retry`, as the promises allow | That is allowed for another attempt, after that order |
| A source that kept the only copy refused a boot, after only its destination was abandoned | The operator abandons it too |
| In chaos, a source repeated the `unknown` of a destination that was abandoned first | That is allowed if the VM is lost, as after its own `abandon` |

**What is left,** and was not attempted. The storm's guest repeats its timer, which would hide a wake that a move had lost. Nobody has shown that the simulator's single seeds still find their bugs.
The model and the simulator lack the refusal of `retry --to`, and the simulator the note of an offer. Some tests meet their race only by chance.
