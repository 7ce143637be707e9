pageferry_library(os SOURCES fd.cc unix_listener.cc wait.cc LINKS pf_base Threads::Threads)
