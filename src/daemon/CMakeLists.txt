find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(PROMETHEUS REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
pkg_check_modules(SYSTEMD REQUIRED IMPORTED_TARGET GLOBAL libsystemd)

pageferry_library(daemon
  SOURCES config_reader.cc daemon.cc fleet_tls.cc log.cc metrics_server.cc printable.cc
  LINKS
    pf_net pf_os pf_proto nlohmann_json::nlohmann_json spdlog::spdlog tomlplusplus::tomlplusplus
    PkgConfig::PROMETHEUS PkgConfig::SYSTEMD)
set_source_files_properties(metrics_server.cc
  PROPERTIES COMPILE_DEFINITIONS PAGEFERRY_VERSION="${PAGEFERRY_VERSION}")

# A program has to link this itself, since nothing of ours calls it.
add_library(pf_steady_grpc_waits OBJECT steady_grpc_waits.cc)
target_link_libraries(pf_steady_grpc_waits PRIVATE pf_proto)

pageferry_test(daemon SOURCES log_test.cc)
