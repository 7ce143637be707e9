# Features and speed work wait until the known bugs are fixed

> **Over.** The work [has been ported](porting-the-data-path.md), and b1b81e6d is the release.

**Problem.** The 124 commits from ce7750df to 94e1f500 brought speed and features, and never passed a whole run of CI. Testers meanwhile showed about 90 bugs in 17adea34, of which 18 lose a VM or a write.

**Choice.** 17adea34 is the release, and the files go on from it. The other work stays in the history, for later.

| where | what |
| --- | --- |
| ce7750df..94e1f500, which 7e20a530 reverts | Precopy of large VMs, the path of a storm, own TLS records, turns on a link, drains through Nova, verdicts, and their pages of the journal |
| 78979d0c, merged with `-s ours` | The same, with mends of tests and more known issues |
| nowhere | A later branch, `next`. It had met most of the targets for faults, but no copy of it has survived |

Only fixes of bugs that 17adea34 has were taken: the mends of the lab and of tests, `explain`'s false gap, the mover's refusal of Nova's instances, and those that name this page.

**The data path [has since returned](porting-the-data-path.md),** with its changes of the wire in version 10. The features have not.
