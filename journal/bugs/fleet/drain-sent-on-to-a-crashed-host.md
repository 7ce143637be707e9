# A drain sent more VMs to a host that had crashed with one

**Fixed.** An independent test found it. The drain said "it may have been lost with b", and moved its next VM to b.

The placer went only by a drain's list of losses, and a move whose destination has crashed gets there only after `abandon`. It now also avoids the destinations of the moves that the status shows as stranded, and moves in precopy to them are called off.

`Rollout.ADrainSendsNoMoreVmsToAHostThatHasCrashedWithOne` shows it.
