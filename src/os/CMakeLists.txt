pageferry_library(os SOURCES descriptor.cc fd.cc memfd.cc roll_call.cc thread.cc unix_listener.cc vigil.cc wait.cc LINKS pf_base Threads::Threads)

pageferry_test(os SOURCES unix_listener_test.cc)
