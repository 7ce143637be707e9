pageferry_library(os SOURCES descriptor.cc fd.cc impatience.cc memfd.cc process.cc reboot_notice.cc watchdog.cc thread.cc unix_listener.cc cpu_latency_request.cc wait.cc LINKS pf_base Threads::Threads)

pageferry_test(os SOURCES unix_listener_test.cc)
