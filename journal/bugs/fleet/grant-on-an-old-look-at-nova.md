# A reboot was granted on a look at Nova that was a minute old

**Fixed.** An independent test found it. Nova went down, or began a snapshot on a drained host, and 10 s later that host was granted its reboot.

The planner looked at a drained host once a minute, and trusted that look. For a host that held a grant it did not look at all.
Each request now needs [an answer from after it](../../decisions/what-holds-a-host-under-nova.md#how-new-an-answer-must-be), and so does a repeated `drain`. A request takes one round of errands longer, and gets 503 if that takes over 3 s.

`UnderNova.EachRequestForARebootNeedsALaterAnswerOfNovas` and the two tests after it show it.
