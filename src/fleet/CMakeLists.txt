pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
find_package(CLI11 REQUIRED)

# The decisions. They have no sockets, threads or clock.
pageferry_library(fleet
  SOURCES placer.cc released.cc cell.cc cell_claims.cc cell_judge.cc cell_marks.cc cell_moves.cc
    cell_nova.cc cell_nova_holds.cc cell_rollout.cc cell_stalls.cc cell_status.cc cell_witnesses.cc
    clocks.cc fate.cc host.cc nova_states.cc
  LINKS pf_base pf_proto PkgConfig::XXHASH)

pageferry_test(fleet
  SOURCES call_off_test.cc clocks_test.cc deadline_test.cc
    drain_test.cc fate_test.cc mishap_test.cc nova_test.cc
    rollout_test.cc witness_test.cc)

add_subdirectory(planner)
add_subdirectory(host_client)
