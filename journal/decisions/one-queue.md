# Every check is a job in one queue

**Problem.** A whole `.ci/run` took 2,713 s on 32 cores, so changes were handed in without one. It ran four stages in turn, and each ended with
most cores idle.

**Choice.** Builds, lint, the model, the fuzzers, the soak and all tests of three builds are jobs of one CTest run, in three
[lanes](../../lab/checks/README.md).
