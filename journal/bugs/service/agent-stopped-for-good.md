# A user that could not be looked up stopped the agent for good

**Fixed.** Cost: an agent with a bad configuration is started once a second, and logs its complaint each time. Guests still wait for as long as the outage lasts.

Found by the audit. The agent was killed in postcopy while a listed user was unknown for two seconds. The next one exited with 2, systemd started no other, and the guest stayed frozen.

**Cause.** The unit took that exit for final. But a user, a name, a key or the clock may be wrong for only a moment, and the agent cannot tell.

**Fix.** systemd always tries again, also for the planner, and starts the agent after `nss-user-lookup.target`. Skipping the user was considered: if it is that of the VMMs, they would be shut out until the next restart.

**Test.** The claim `the_agent_comes_back_after_a_user_could_not_be_looked_up` of `./dev package --try`. [test_packaging.py](../../../tests/service/test_packaging.py) checks the units' text.
