find_package(nlohmann_json REQUIRED)

# What needs neither QEMU nor libpageferry.
pageferry_library(libvirt
  SOURCES agents_address.cc arrival.cc command_line.cc departure.cc dialogue.cc disk_copy.cc
          holes.cc job.cc job_token.cc key_folder.cc launch.cc line_socket.cc logbook.cc
          migration_port.cc move_key.cc preferences.cc sharing.cc stream_key.cc zero_sweeper.cc
  LINKS pf_qemu pf_vmm nlohmann_json::nlohmann_json)

# The proxy is part of the adapter.
target_sources(pageferry-qemu PRIVATE
  backend_files.cc discard_hook.cc managed_vm.cc proxy.cc tls_end_hook.cc virtio_mem_offer.cc)
target_link_libraries(pageferry-qemu PRIVATE pf_libvirt)

add_executable(emulator main.cc)
set_target_properties(emulator PROPERTIES OUTPUT_NAME pageferry-qemu)
target_link_libraries(emulator PRIVATE pf_libvirt)
add_dependencies(emulator pageferry-qemu)
install(TARGETS emulator)

pageferry_test(libvirt
  SOURCES arrival_test.cc command_line_test.cc departure_test.cc disk_copy_test.cc
          logbook_test.cc sharing_test.cc sockets_test.cc stream_key_test.cc)
