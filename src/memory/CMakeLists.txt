pageferry_library(memory
  SOURCES fault_queue.cc guarded_mapping.cc guest_memory.cc hole_detector.cc huge_page_budget.cc
          huge_reserve.cc layout.cc numa.cc pagemap.cc probe.cc puncher.cc region_file.cc shared_backing.cc userfaultfd.cc write_tracker.cc
  LINKS pf_os)

pageferry_library(test_region SOURCES test_region.cc LINKS pf_memory GTest::gmock)
pageferry_test(memory
  SOURCES fault_queue_test.cc guest_memory_test.cc hole_detector_test.cc huge_page_budget_test.cc
          huge_reserve_test.cc region_file_test.cc write_tracker_test.cc
  LINKS pf_test_region)
