find_package(nlohmann_json REQUIRED)

# What `pageferry run` and the adapter share.
pageferry_library(qemu SOURCES hazards.cc launch.cc LINKS pf_os)

# The adapter. It reaches the agent through libpageferry's C API alone.
add_library(pageferry-qemu MODULE
  adapter.cc gate.cc hints.cc inspection.cc machine.cc monitor.cc ram.cc)
target_link_libraries(pageferry-qemu PRIVATE pageferry pf_qemu nlohmann_json::nlohmann_json)
target_link_options(pageferry-qemu PRIVATE LINKER:--exclude-libs=ALL)
set_target_properties(pageferry-qemu PROPERTIES CXX_VISIBILITY_PRESET hidden)

pageferry_test(qemu SOURCES hazards_test.cc)
