# Every package called itself 0.1.0

**Fixed.** A build from a checkout says `0.1.0+dev`, and not which commit it is of.

The package 0.1.0+1010 said 0.1.0 in `--version`, its log and `pageferry_build_info`. So none of them showed which hosts had been patched.

**Cause.** The count of commits was added only to Debian's changelog, and the compiler got the project's bare version.

**Fix.** The package's build passes its version to CMake. Asking git in every build was the other way, but each commit would then link every daemon and its tests anew.

**Test.** The package's build fails unless each program says that package's version. In [test_metrics.py](../../../tests/reporting/test_metrics.py),
`test_every_program_and_the_metrics_give_the_version_that_the_build_was_given`.
