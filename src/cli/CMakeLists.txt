find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(pugixml REQUIRED)

pageferry_library(cli
  SOURCES
    adopt/command.cc
    adopt/cores.cc
    adopt/edits.cc
    adopt/hazardous_domains.cc
    adopt/libvirtd_restart.cc
    adopt/qemus_path.cc
    adopt/steps.cc
    certs_commands.cc
    check_command.cc
    client.cc
    display.cc
    explain/account.cc
    explain/blackout.cc
    explain/clocks.cc
    explain/explain.cc
    explain/faults.cc
    explain/link.cc
    explain/precopy.cc
    explain/text.cc
    explain/trace.cc
    explain/vocabulary.cc
    fleet/client.cc
    fleet/commands.cc
    fleet/live_text.cc
    fleet/options.cc
    fleet/rollout_commands.cc
    fleet/text.cc
    host_checks.cc
    migration_commands.cc
    prediction_text.cc
    qemu_check.cc
    report/explanation.cc
    report/html.cc
    report/latency_chart.cc
    report/page.cc
    report/tables.cc
    report/time_axis.cc
    report/timeline_chart.cc
    report_commands.cc
    run_command.cc
    text.cc
    watch.cc
  LINKS pf_agent pf_fence pf_memory pf_net pf_qemu CLI11::CLI11 nlohmann_json::nlohmann_json
        pugixml::pugixml)

# The target "pageferry" would be mistaken for libpageferry.
add_executable(pageferry-cli main.cc)
set_target_properties(pageferry-cli PROPERTIES OUTPUT_NAME pageferry)
target_compile_definitions(pageferry-cli PRIVATE PAGEFERRY_VERSION="${PAGEFERRY_VERSION}")
target_link_libraries(pageferry-cli PRIVATE pf_cli CLI11::CLI11)
install(TARGETS pageferry-cli)

pageferry_test(cli SOURCES explain/explain_test.cc host_checks_test.cc main_test.cc report/page_test.cc)
target_compile_definitions(cli_test PRIVATE PAGEFERRY_CLI="$<TARGET_FILE:pageferry-cli>")
add_dependencies(cli_test pageferry-cli)
