add_library(sim OBJECT
  arriving_vm.cc connection.cc fiber.cc guest.cc host.cc leaving_vm.cc main.cc manager.cc migration.cc mishaps.cc
  network.cc pace.cc plan.cc run.cc scenario.cc tenants.cc threads.cc timeline.cc vcpus.cc vmm.cc
  vmm_lending.cc vmm_memory.cc
  ${PROJECT_SOURCE_DIR}/src/vmm/library/vm_state.cc)
target_link_libraries(sim PUBLIC pf_driver pf_guest CLI11::CLI11)

add_executable(pageferry-sim)
target_link_libraries(pageferry-sim PRIVATE sim)

# Fresh seeds each time. A failure prints its seed.
if(PAGEFERRY_SANITIZE)
  add_test(NAME sim COMMAND pageferry-sim --seeds 300)
else()
  add_test(NAME sim COMMAND pageferry-sim --seeds 5000)
  add_test(NAME sim_sources COMMAND pageferry-sim --family sources --seeds 60)
  # Each of these once put more than the bound ahead of a fault.
  foreach(seed 71006413 355140905 355141112 760490814 1872904355 1872907446 1872907624)
    add_test(NAME sim_sources_${seed} COMMAND pageferry-sim --family sources --seed ${seed})
  endforeach()
  add_test(NAME sim_hiccups COMMAND pageferry-sim --family hiccups --seeds 200)
  add_test(NAME sim_hidden_queue COMMAND pageferry-sim --seed 95426)
  add_test(NAME sim_lost_queue COMMAND pageferry-sim --seed 4283928585)
  add_test(NAME sim_full_socket_after_a_long_stop COMMAND pageferry-sim --seed 126962)
  add_test(NAME sim_reports_out_of_turn COMMAND pageferry-sim --seed 1219602)
  add_test(NAME sim_small_frames_on_a_slow_link COMMAND pageferry-sim --seed 2253328)
  add_test(NAME sim_packets COMMAND pageferry-sim --family packets --seeds 100)
  add_test(NAME sim_latecomers COMMAND pageferry-sim --family latecomers --seeds 500)
  add_test(NAME sim_managers COMMAND pageferry-sim --family managers --seeds 2000)
  add_test(NAME sim_capped COMMAND pageferry-sim --family capped --seeds 500)
  add_test(NAME sim_changes COMMAND pageferry-sim --family changes --seeds 2000)
  foreach(name database-2m logged-database-2m)
    add_test(NAME sim_scenario_${name} COMMAND pageferry-sim --memory 1GiB
             --scenario ${PROJECT_SOURCE_DIR}/lab/scenarios/${name}.json)
    set_tests_properties(sim_scenario_${name} PROPERTIES
      PASS_REGULAR_EXPRESSION "1.00 GiB\",[\n ]*\"outcome\": \"completed")
  endforeach()
  add_test(NAME sim_full_size COMMAND pageferry-sim --full-size)
  set_tests_properties(sim_full_size PROPERTIES COST 100) # The longest test starts first.
  include(planted_bugs.cmake)
endif()
