find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)
find_library(GRPC_REFLECTION grpc++_reflection REQUIRED)

pageferry_library(agent
  SOURCES
    api_server.cc
    config.cc
    config_reader.cc
    history.cc
    launcher.cc
    log.cc
    printable.cc
  LINKS
    pf_os pf_proto
    nlohmann_json::nlohmann_json spdlog::spdlog tomlplusplus::tomlplusplus PkgConfig::XXHASH
    ${GRPC_REFLECTION})

pageferry_test(agent
  SOURCES
    api_server_test.cc
    config_test.cc
    history_test.cc
    launcher_test.cc
    log_test.cc)
