add_executable(ask-planner main.cc)
target_link_libraries(ask-planner PRIVATE pf_agent PkgConfig::HTTPLIB CLI11::CLI11)
install(TARGETS ask-planner DESTINATION ${CMAKE_INSTALL_LIBEXECDIR}/pageferry)
# They speak one protocol, so whoever builds a planner gets this too.
add_dependencies(pageferry-planner ask-planner)
