pageferry_library(guest
  SOURCES arrivals.cc checker.cc commands.cc console.cc content.cc dirty_log.cc fault_timer.cc
          gate.cc latencies.cc machine.cc memory.cc pattern.cc random.cc report.cc saved_state.cc
          throttle.cc throttle_meter.cc timeline.cc tripwires.cc truth.cc vcpu.cc workload.cc
  LINKS pf_os nlohmann_json::nlohmann_json)

add_executable(pageferry-guest main.cc options.cc vmm.cc)
target_link_libraries(pageferry-guest PRIVATE pf_guest pageferry CLI11::CLI11)

pageferry_test(guest
  SOURCES checker_test.cc commands_test.cc dirty_log_test.cc gate_test.cc machine_test.cc
          memory_test.cc pattern_test.cc throttle_test.cc timing_test.cc)
