# A migration that Nova left as `running` stopped a rollout in silence

**Fixed.** An independent test found it, by setting that state in the stand-in for Nova. No fault has been shown to lead a real Nova there.

[The limit on tasks](endless-task-stopped-a-rollout.md) spared every migration with that status, since a large VM may copy for hours.

Such a move now counts as getting on only while an agent reports it, or its `updated_at` has changed within five minutes. Nova writes the bytes that were copied into that record. After that, the limit on tasks applies, so the host is named after about six minutes. The finder's case waits for only 150 s, and so still fails. We chose the longer time because a wrong guess starts a second move beside a sound one, and this was not run against a real Nova.

`UnderNova.ARunningMoveIsNamedAndLetsTheNextGoOnlyOnceItStandsStill` failed before the fix.
