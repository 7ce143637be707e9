# It writes behind its own back as a guest does, which a sanitizer would not allow.
if(NOT PAGEFERRY_SANITIZE)
  add_executable(pageferry-witness agents/witness.cc)
  target_link_libraries(pageferry-witness PRIVATE pageferry Threads::Threads)
endif()
