# After a restart of the source's agent, `retry` took a poorer CPU

**Fixed.** Cost: a source's ledger file is 20 KiB longer. The released agent reads it as before.

Found by an independent tester of the C API.

**How it showed.** Both VMMs died, the source's agent was restarted, and `retry --to` ran the VM without AVX2.

**Cause.** The description lived only in the agent's memory, and a keeper cannot give one.

**Fix.** It lies in the ledger's file, behind the VM's state, and so lasts as long as that copy. A move that an agent of 17adea34 has begun has no such room. It is retried uncompared, since refusing would strand the only copy.

**Test.** `test_a_retry_by_the_next_agent_of_a_source_whose_vmm_has_died` in [test_late_traits.py](../../../tests/handover/test_late_traits.py). Its first form passed without the fix: the rig's `restart()` stops no agent.
