pageferry_library(link
  SOURCES commands.cc meter.cc sockets.cc threads.cc wire.cc
          packets/datagram.cc packets/readers.cc packets/received.cc packets/router.cc
          packets/tenants.cc packets/tun.cc packets/writers.cc
          proxy/connection.cc proxy/dial.cc proxy/poller.cc proxy/proxy.cc proxy/spool.cc
          proxy/wires.cc proxy/worker.cc
  LINKS pf_os nlohmann_json::nlohmann_json)

add_executable(pageferry-link main.cc)
target_link_libraries(pageferry-link PRIVATE pf_link CLI11::CLI11)

pageferry_test(link SOURCES meter_test.cc wire_test.cc packets/datagram_test.cc
                            packets/received_test.cc)
add_test(NAME link_process
         COMMAND /usr/bin/python3 -m pytest -q ${CMAKE_CURRENT_SOURCE_DIR}/link_test.py)
set_tests_properties(link_process PROPERTIES
                     ENVIRONMENT PAGEFERRY_BIN=$<TARGET_FILE_DIR:pageferry-link>)
