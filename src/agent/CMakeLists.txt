find_package(CLI11 REQUIRED)
find_package(pugixml REQUIRED)
find_library(GRPC_REFLECTION grpc++_reflection REQUIRED)

# Each folder depends only on those above it.
pageferry_library(agent
  SOURCES
    config/config.cc
    config/link_rate.cc
    host/records/as_shown.cc
    host/vmms/census.cc
    host/resources/command.cc
    host/records/boot_notes.cc
    host/records/departures.cc
    host/resources/headroom.cc
    host/records/history.cc
    host/records/merged_status.cc
    host/resources/host_facts.cc
    host/records/acquaintances.cc host/vmms/launcher.cc host/vmms/launches.cc
    host/vmms/left_paused.cc
    host/resources/metrics.cc
    host/resources/processes.cc
    host/records/shown_figures.cc
    host/records/state_file.cc
    host/resources/system_runtime.cc
    host/vmms/vm_registry.cc
    observing/critical_path.cc
    observing/fault_parts.cc
    observing/notes.cc
    observing/observer.cc
    observing/recorder.cc
    observing/slow_faults.cc
    observing/spans.cc
    observing/status.cc
    observing/steps.cc
    observing/thread_names.cc
    observing/time_left.cc
    observing/timeline.cc
    migration/arriving_vm.cc
    migration/audit.cc
    migration/comparer.cc
    migration/connection.cc
    migration/debriefs.cc
    migration/dial.cc
    migration/fillers.cc
    migration/farewells.cc
    migration/keeper.cc
    migration/leaving_vm.cc
    migration/ledger_file.cc
    migration/migration.cc
    migration/migration_status.cc
    migration/incoming.cc
    migration/outgoing.cc
    migration/attempt_note.cc
    migration/offer_note.cc
    migration/paused_memory.cc
    migration/probes.cc
    migration/trusted_blocks.cc
    migration/queue_reader.cc
    migration/acceptor.cc
    migration/shelf.cc migration/steering.cc
    dry_run/agreement.cc
    dry_run/capped_course.cc
    dry_run/dry_run.cc
    dry_run/inquiry.cc
    dry_run/sampler.cc
    api/api_server.cc
    libvirt/accounts.cc
    libvirt/attempts.cc
    libvirt/domains.cc
    libvirt/facts_listener.cc
    libvirt/last_words.cc
    libvirt/libvirt_control.cc
    libvirt/libvirtd.cc
    libvirt/order_file.cc libvirt/ordered_move.cc
    libvirt/postcopy_end.cc
    libvirt/postcopy_orders.cc
    libvirt/verdicts.cc
    membership/disk_store.cc
    membership/fleet_member.cc membership/former_sockets.cc
    membership/foreign_vms.cc
    membership/packaged_mover.cc
    membership/planner_call.cc
    membership/rival_watch.cc
    membership/uplink.cc
    evidence/attendance.cc
    evidence/stores.cc
    agent.cc
    agent_metrics.cc
    arrivals.cc
    authenticator.cc
    boot_guard/boots.cc
    boot_guard/departure_by_qemu.cc
    boot_guard/libvirt_peers.cc
    boot_guard/qemu_departures.cc
    boot_guard/question_form.cc
    boot_guard/whereabouts.cc
    descriptor_store.cc
    dispatcher.cc
    door.cc
    examination.cc
    listing.cc
    move_keys.cc
    orders.cc
    requests.cc
    roster.cc
    sockets.cc
    startable.cc
    vmm_server.cc
  LINKS pf_driver pf_delta pf_daemon pf_memory pf_vmm pf_facts PkgConfig::XXHASH ${GRPC_REFLECTION}
        pugixml::pugixml)

add_executable(pageferry-agent main.cc sleeping_rwlock.cc waiting_libc.cc)
target_compile_definitions(pageferry-agent PRIVATE PAGEFERRY_VERSION="${PAGEFERRY_VERSION}")
target_link_libraries(pageferry-agent PRIVATE pf_agent pf_steady_grpc_waits CLI11::CLI11)
install(TARGETS pageferry-agent DESTINATION ${CMAKE_INSTALL_SBINDIR})

pageferry_test(agent
  SOURCES
    descriptor_store_test.cc
    pick_up_order_test.cc
    config/config_test.cc
    config/link_rate_test.cc
    host/vmms/census_test.cc
    host/resources/hash_pool_test.cc
    host/records/boot_notes_test.cc
    host/records/history_test.cc
    host/records/merged_status_test.cc
    host/records/acquaintances_test.cc host/vmms/launcher_test.cc
    host/resources/shared_core_test.cc
    host/resources/spare_memory_test.cc
    host/vmms/vm_registry_test.cc
    observing/critical_path_test.cc
    observing/fault_parts_test.cc
    observing/notes_test.cc
    observing/recorder_test.cc
    observing/thread_names_test.cc
    observing/time_left_test.cc
    migration/audit_test.cc
    migration/comparer_test.cc
    migration/probes_test.cc
    migration/connection_test.cc
    migration/fillers_test.cc
    migration/ledger_file_test.cc
    migration/steering_test.cc
    boot_guard/libvirt_peers_test.cc
    boot_guard/question_form_test.cc
    dry_run/capped_course_test.cc
    dry_run/inquiry_test.cc
    dry_run/sampler_test.cc
    api/api_server_test.cc
    libvirt/attempts_test.cc
    libvirt/facts_listener_test.cc
    libvirt/libvirt_control_test.cc
    membership/foreign_vms_test.cc
    membership/uplink_test.cc
  LINKS pf_test_region)
