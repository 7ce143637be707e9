# Both libpageferry and the adapter for QEMU have a copy of it.
pageferry_library(fence
  SOURCES directory.cc fence.cc mark.cc mark_file.cc own_entry.cc own_locks.cc place_steps.cc
          turn_token.cc
  LINKS pf_os)

pageferry_test(fence SOURCES fence_test.cc)
