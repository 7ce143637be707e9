# Checks that eight people can merge into

**Problem.** Four of eight whole runs of CI failed, each on one verdict in about 6,000, and a whole run took 25 to 35 minutes. Nobody ran one before a merge.
Three things made a change fail for what its author had not touched:
- The simulator's 19,000 fresh seeds came from a hash of all sources, so every rebase drew seeds that nobody had played.
- The table of simulated figures was a committed file. Past changes rewrote 56 to 637 of its 854 lines, so any two conflicted.
- Format, the model and the simulator waited behind the sanitizers' builds, which took every seat of their lane. In one run they began after 26 minutes.

**Choice.**
- `./dev test --changed` runs lint, the unit tests, the changed test files, and the quickest tests of each file in the changed code's area. For a change to the lab, whose area is the largest, that was 825 verdicts in 151 s, on 32 cores at a load of about 40.
- The simulator's seeds follow only the files that it is built from. Chaos still follows all of them, since it runs the whole product.
- `./dev figures` plays the scenarios in this checkout and in an earlier commit, and compares as exactly as before. It took 32 s, and 264 s of CPU.
- A build takes half of the idle lane's seats, so the cheap checks begin at once.
- `--times N` repeats each test, for the 50 runs that a new one needs.

| option | why not |
| --- | --- |
| Compare the figures with the parent commit alone | CI runs on the last of many commits, so a change in any other would pass unseen. The latest commit with a `Figures:` line is as strict as the committed table was |
| Choose system tests by measured coverage | Nearly every test runs the agent, so nearly every change would choose all |
| A merge queue in which main moves only after a whole run | At 25 minutes a run, eight authors would wait for each other most of the day. A short check before each merge, and a whole run on batches, found enough |
| A file for each known issue and each line of the changelog | One person edits those two pages instead |
| Retry a failed test | It hides races. The one that failed the last run [was the agent's](../bugs/reporting/abandon-raced-the-attempts-record.md) |

The first comparison found 15 figures that had moved in a commit which had not rewritten the table. We read only the end of that list, and wrote "about 0.1%" into the commit's message. A second reader found a blackout among them that had gone from 2.9 to 3.4 ms for one seed.

**The first whole run** passed 6,315 verdicts in 1,699 s, with half of the sanitizers' objects to compile and other work beside it. Format and the scripts' lint had answered after 19 s, and the model after 439.
The plain tests at a load of 150 to 270 failed 6 of 3,704. Three were staged on a boot that a new cure refuses, one was a bug of that day's, one the journal's index, and one was [a benchmark of the fleet](../../tests/fleet/test_fleet_bench.py) that took over its 300 s.
