# A cordon did not reach Nova for a host that the planner had not heard

**Fixed.** An independent test found it. A host's agent had been down since before the planner began. `cordon` said "cordoned", and Nova went on booting instances there.

The planner wrote errands only for hosts that had reported in its term. It now does so for each host of the intent, which keeps Nova's name for a host if that is not its own.
An intent of fa98b1fa has no such names. A host that Nova knows by another name, and that has been silent since the upgrade of the planners, is still not found.

`UnderNova.ACordonReachesNovaForAHostThatThisPlannerHasNotHeard` shows it.
