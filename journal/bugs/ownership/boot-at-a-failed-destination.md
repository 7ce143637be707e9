# A source resumes its VM beside a boot at its destination

**Fixed.** Cost: once a destination's VMM has died after the pause, the VM boots there only when the source has ended the move, or after `abandon`.

It was [known by reading](refusal-resumes-a-stale-copy.md), and a test then showed the boot getting in. The destination's VMM died with the VM loaded, and the link was cut. Its supervisor booted the VM, which had no fence. A source that has not handed over then resumes its own copy when the pause times out.

**Cause.** [The agent admitted such a boot](../../decisions/one-boot-guard.md), since it tells the source of it. But only a source that has handed the VM over waits to be told.

**Fix.** The agent counts a destination's notice until the source has had the last word, as the library does without an agent.

**Test.** `test_no_boot_at_a_destination_whose_source_may_yet_resume_the_vm` in [test_boot_guard.py](../../../tests/boot_guard/test_boot_guard.py). The tests of what follows such a boot now remove the notice first.
