pageferry_library(planner
  SOURCES config.cc etcd.cc fleet_lock.cc metrics.cc leader.cc seal.cc leader_lease.cc server.cc session.cc
    split_watch.cc nova/api.cc nova/calls.cc nova/courier.cc
  LINKS pf_daemon pf_fleet PkgConfig::HTTPLIB)

add_executable(pageferry-planner main.cc)
target_compile_definitions(pageferry-planner PRIVATE PAGEFERRY_VERSION="${PAGEFERRY_VERSION}")
target_link_libraries(pageferry-planner PRIVATE pf_planner pf_steady_grpc_waits CLI11::CLI11)
install(TARGETS pageferry-planner DESTINATION ${CMAKE_INSTALL_SBINDIR})

pageferry_test(planner SOURCES etcd_test.cc seal_test.cc seekers_test.cc)
