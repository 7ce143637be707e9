# With a slow Nova, a grant took minutes, and a host was patched again

**Fixed.** An independent test found it. It came with [the new look for each request](grant-on-an-old-look-at-nova.md), and was in no release. With calls of 1 s, a grant took 114 s where fa98b1fa took 16. With calls of 3 s, none came in 280 s.

An answer of Nova's counted only if it came in the 3 s for which a request waits. One that came in the reboot agent's 5 s between requests was thrown away, and a round near a multiple of 8 s long always ended there. The reboot agent had to be lucky twice, the second time within two minutes.

A request that follows an unanswered one now also takes the latest answer, if both that request and the answer are at most 15 s old. The errand still began after a request of the same run. The cost is that such an answer is up to 15 s older. Our first try took only an answer that no request had seen, and so lost one that came too late for its request to finish. Each of the two requests still takes a round of errands, which fa98b1fa's did not.

We did not have `ask-planner` repeat at once, since that helps no other client, and keeps one of FleetLock's threads for each waiting host. A client that pauses for over 12 s still needs luck.

That older answer then let [a host reboot under a tenant's task](reboot-under-a-tenants-task.md).

`UnderNova.AnAnswerThatComesBetweenTwoRequestsCountsOnlyIfTheyAreClose` and the test after it failed before the fix.
