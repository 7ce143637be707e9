pageferry_library(os SOURCES fd.cc wait.cc LINKS pf_base Threads::Threads)
