# The core links no system layer: it has no sockets, threads, clock or system calls.
pageferry_library(core
  SOURCES
    bulk_order.cc
    demand.cc
    destination.cc
    faults.cc
    intake.cc
    ledger.cc
    lending.cc
    link_scheduler.cc
    links.cc
    pacer.cc
    read_ahead.cc
    receiver.cc
    sender.cc
    source.cc
    spans.cc
    stock.cc
  LINKS pf_base pf_wire)

pageferry_test(core
  SOURCES
    demand_test.cc
    faults_test.cc
    handover_test.cc
    intake_test.cc
    ledger_test.cc
    lending_test.cc
    link_scheduler_test.cc
    pacer_test.cc
    postcopy_test.cc
    read_ahead_test.cc
    receiver_test.cc
    stock_test.cc
    switchover_test.cc)
