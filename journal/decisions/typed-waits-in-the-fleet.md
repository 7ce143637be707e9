# The planner decides by enums

**The problem.** `Cell` matched nine pieces of English: three in a source's `waiting_for`, and six in its own `paused_because`. Rewording one would have let a rollout run on over a VM that runs nowhere. And `paused_because` can end in a peer's text, which could pass for a VM's fate.

**The choice.** A source reports a `Standstill` beside the sentence, and the rollout keeps a `Cause`. `fleet/released.cc` reads the sentences of 7d03e6b5, once, as a report or an intent comes in.

| option for the stored cause | |
| --- | --- |
| Read the sentence only if the enum is unset | Wrong while planners of both versions take turns. The older passes on fields that it does not know, so it rewrites the sentence and leaves a stale enum |
| Keep a hash of the sentence beside the enum | Works, but every writer of the sentence has to keep it |
| **Note the latest version of the intent whose planner kept the enum** | One line, where the version rises. Chosen |

One case differs from before. A reason that names a VM which `ARRIVED STOPPED`, followed by the one about unlisted hosts, counted as both. It now counts as the latter, as it did after any other fate.
