pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
find_package(nlohmann_json REQUIRED)

pageferry_library(nova SOURCES api.cc LINKS pf_os PkgConfig::HTTPLIB nlohmann_json::nlohmann_json)

add_executable(nova-force-complete force_complete.cc)
target_link_libraries(nova-force-complete PRIVATE pf_nova)
install(TARGETS nova-force-complete DESTINATION ${CMAKE_INSTALL_LIBEXECDIR}/pageferry)
