add_executable(pageferry-hosts main.cc host.cc links.cc reboot_agents.cc)
target_include_directories(pageferry-hosts PRIVATE ${PROJECT_SOURCE_DIR}/lab)
target_link_libraries(pageferry-hosts PRIVATE pf_agent PkgConfig::HTTPLIB)
