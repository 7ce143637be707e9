# A watch gave up, with 15, on a deadline that gRPC had ended early

**Fixed.** Cost: none.

Seen once by an independent tester of the core, on a starved agent. Why gRPC was early then is not known, so the test has the agent's API give gRPC's very answer.

**How it showed.** `lost track ...: Deadline Exceeded`, in spite of `--patience 5min`.

**Cause.** The command took any early `DEADLINE_EXCEEDED` for the agent's word that an order is pending.

**Fix.** With gRPC's own text it counts as an agent that does not answer, which a watch outlasts.

**Test.** `Cli.AWatchOutlastsADeadlineThatGrpcEndsEarly`.
