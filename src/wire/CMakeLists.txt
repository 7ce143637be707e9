pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET GLOBAL libxxhash)

pageferry_library(wire SOURCES codec.cc patch.cc reasons.cc LINKS pf_base PkgConfig::XXHASH)

pageferry_test(wire SOURCES codec_test.cc)
