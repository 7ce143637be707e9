pageferry_library(os SOURCES aging.cc descriptor.cc fd.cc flood_guard.cc impatience.cc library_thread.cc link_store.cc memfd.cc process.cc reboot_notice.cc side_by_side.cc storage_identity.cc watchdog.cc thread.cc unix_listener.cc cpu_latency_request.cc wait.cc LINKS pf_base Threads::Threads)

pageferry_test(os SOURCES aging_test.cc background_test.cc descriptor_test.cc eager_mutex_test.cc flood_guard_test.cc link_store_test.cc poll_until_test.cc side_by_side_test.cc storage_identity_test.cc unix_listener_test.cc)
