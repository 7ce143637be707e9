# With `--max-postcopy`, each move of a libvirt domain was refused

**Fixed.** Cost: `drain --max-postcopy` without a deadline is refused for a host with a domain.

Found by the audit.

**How it showed.** The drain tried for ever, even past its deadline.

**Cause.** The planner gave every move the cap, and an agent takes no options for a domain.

**Fix.** Such a drain is refused at once. With a deadline, or in a rollout, the domain stays and says why, and a deadline
that is at risk moves it without the cap.

**Tests.** `Drain.RefusesACapForADomainUnlessADeadlineWillOverruleIt`.

**Not chosen.** Leaving the cap off in silence would give an operator the long postcopy that they had ruled out.
