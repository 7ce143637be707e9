find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(PROMETHEUS REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
find_package(spdlog REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(SYSTEMD REQUIRED IMPORTED_TARGET libsystemd)
find_library(GRPC_REFLECTION grpc++_reflection REQUIRED)

pageferry_library(agent
  SOURCES
    agent.cc
    agent_metrics.cc
    agent_peers.cc
    agent_vmms.cc
    api_server.cc
    config.cc
    config_reader.cc
    connection.cc
    dry_run.cc
    daemon.cc
    descriptor_store.cc
    examiner.cc
    fingerprinter.cc
    fleet_member.cc
    fleet_tls.cc
    history.cc
    host_facts.cc
    incoming.cc
    inquiry.cc
    launcher.cc
    ledger_file.cc
    lender.cc
    log.cc
    metrics.cc
    metrics_server.cc
    notes.cc
    observer.cc
    outgoing.cc
    planner_call.cc
    printable.cc
    receive_lane.cc
    reception.cc
    recorder.cc
    sampler.cc
    send_lane.cc
    sockets.cc
    status.cc
    timeline.cc
    uplink.cc
    vm_registry.cc
    vmm_roster.cc
  LINKS
    pf_core pf_memory pf_net pf_os pf_proto pf_vmm
    nlohmann_json::nlohmann_json spdlog::spdlog tomlplusplus::tomlplusplus PkgConfig::XXHASH
    PkgConfig::PROMETHEUS PkgConfig::SYSTEMD ${GRPC_REFLECTION} ${IPSEC_MB})
set_source_files_properties(metrics_server.cc
  PROPERTIES COMPILE_DEFINITIONS PAGEFERRY_VERSION="${PROJECT_VERSION}")

add_executable(pageferry-agent main.cc)
target_compile_definitions(pageferry-agent PRIVATE PAGEFERRY_VERSION="${PROJECT_VERSION}")
target_link_libraries(pageferry-agent PRIVATE pf_agent CLI11::CLI11)
install(TARGETS pageferry-agent DESTINATION ${CMAKE_INSTALL_SBINDIR})

pageferry_test(agent
  SOURCES
    api_server_test.cc
    config_test.cc
    examiner_test.cc
    fingerprinter_test.cc
    history_test.cc
    inquiry_test.cc
    launcher_test.cc
    log_test.cc
    notes_test.cc
    recorder_test.cc
    sampler_test.cc
    uplink_test.cc
  LINKS pf_test_region)
