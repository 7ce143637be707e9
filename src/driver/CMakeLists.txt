# Like the core, the driver links no system layer. It reaches the world only through seam/.
pageferry_library(driver
  SOURCES hash_pool.cc incoming.cc lender.cc outgoing.cc page_allocator.cc receive_context.cc
          receive_lane.cc scanner.cc send_lane.cc throttler.cc trap_server.cc
  LINKS pf_core)

pageferry_test(driver SOURCES scanner_test.cc)
