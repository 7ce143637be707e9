# `explain` advised options that a domain refuses

**Fixed.** Cost: none.

Found by reading. Four pieces of advice named `--max-postcopy` or `--lend-pages`, which a VM with a manager does not take. Each now says so, and leads with what suits any VM.

Only words changed, so it has no test of its own.
