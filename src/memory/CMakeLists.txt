pageferry_library(memory
  SOURCES fault_queue.cc guarded_mapping.cc guest_memory.cc layout.cc probe.cc region_file.cc userfaultfd.cc
          write_tracker.cc
  LINKS pf_os)
