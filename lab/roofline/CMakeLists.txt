add_executable(pageferry-roofline loopback.cc main.cc processor.cc)
target_link_libraries(pageferry-roofline PRIVATE pf_link pf_net)
