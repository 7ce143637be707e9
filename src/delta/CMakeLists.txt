# Like the core, it links no system layer, so the simulator runs it too.
find_package(OpenSSL 3.0 REQUIRED)
find_library(IPSEC_MB IPSec_MB REQUIRED)

pageferry_library(delta
  SOURCES differ.cc fingerprinter.cc patcher.cc tags.cc
  LINKS pf_wire OpenSSL::Crypto ${IPSEC_MB})

pageferry_test(delta SOURCES differ_test.cc fingerprinter_test.cc tags_test.cc)
