# The core links no system layer: it has no sockets, threads, clock or system calls.
pageferry_library(core
  SOURCES
    demand.cc
    destination.cc
    faults.cc
    ledger.cc
    link_scheduler.cc
    links.cc
    pacer.cc
    receiver.cc
    sender.cc
    source.cc
    stock.cc
  LINKS pf_base pf_wire)
