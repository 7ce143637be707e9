add_library(sim OBJECT
  arriving_vm.cc blocks.cc connection.cc fiber.cc guest.cc host.cc host_evidence.cc leaving_vm.cc manager.cc migration.cc
  mishaps.cc network.cc pace.cc plan.cc real_deltas.cc run.cc scenario.cc stores.cc tenants.cc threads.cc timeline.cc vcpus.cc vmm.cc
  vmm_lending.cc vmm_memory.cc
  ${PROJECT_SOURCE_DIR}/src/vmm/library/vm_state.cc)
target_link_libraries(sim PUBLIC pf_boot_rule pf_delta pf_driver pf_guest CLI11::CLI11)

add_executable(pageferry-sim main.cc)
target_link_libraries(pageferry-sim PRIVATE sim)

# The seeds are fixed. `./dev soak` draws fresh ones.
if(PAGEFERRY_SANITIZE)
  add_test(NAME sim COMMAND pageferry-sim --seed 1 --seeds 300 --jobs 4)
  add_test(NAME sim_deltas COMMAND pageferry-sim --family deltas --seed 1 --seeds 20 --jobs 4)
else()
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ../seeds.txt)
  file(STRINGS ../seeds.txt lines REGEX "^sim ")
  foreach(line IN LISTS lines)
    if(NOT line MATCHES "^sim +([a-z]+) +(([0-9]+)-)?([0-9]+)( |$)")
      message(FATAL_ERROR "lab/seeds.txt: this line names no family and seed: ${line}")
    endif()
    set(first ${CMAKE_MATCH_4})
    if(CMAKE_MATCH_2)
      set(first ${CMAKE_MATCH_3})
    endif()
    math(EXPR count "${CMAKE_MATCH_4} - ${first} + 1")
    add_test(NAME sim_${CMAKE_MATCH_1}_${CMAKE_MATCH_2}${CMAKE_MATCH_4}
             COMMAND pageferry-sim --family ${CMAKE_MATCH_1} --seed ${first} --seeds ${count} --jobs 4)
  endforeach()
  foreach(name database-2m logged-database-2m)
    add_test(NAME sim_scenario_${name} COMMAND pageferry-sim --seed 1 --memory 1GiB
             --scenario ${PROJECT_SOURCE_DIR}/lab/scenarios/${name}.json)
    set_tests_properties(sim_scenario_${name} PROPERTIES
      PASS_REGULAR_EXPRESSION "1.00 GiB\",[\n ]*\"outcome\": \"completed")
  endforeach()
  add_test(NAME sim_full_size COMMAND pageferry-sim --full-size)
  set_tests_properties(sim_full_size PROPERTIES COST 100) # The longest test starts first.
  add_executable(sim_limits_test limits_test.cc link_supply_test.cc precopy_order_test.cc)
  target_link_libraries(sim_limits_test PRIVATE sim GTest::gmock_main)
  add_test(NAME sim_limits COMMAND sim_limits_test)
  include(planted_bugs.cmake)
endif()
