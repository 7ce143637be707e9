# It runs inside the guest, which gets its libraries from this machine.
if(NOT PAGEFERRY_SANITIZE)
  add_executable(pageferry-load guest/load.cc)
endif()
