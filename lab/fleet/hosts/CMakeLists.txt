add_executable(pageferry-hosts main.cc host.cc links.cc reboot_agents.cc)
target_link_libraries(pageferry-hosts PRIVATE pf_agent PkgConfig::HTTPLIB)
