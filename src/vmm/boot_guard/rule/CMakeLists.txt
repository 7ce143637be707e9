# It reads nothing and calls nobody, so the simulator runs it too.
pageferry_library(boot_rule SOURCES departure.cc rule.cc search.cc LINKS pf_base)

pageferry_test(boot_rule SOURCES rule_test.cc)
