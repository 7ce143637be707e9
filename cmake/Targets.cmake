# pageferry_library(NAME SOURCES ... [LINKS ...]) declares the static library pf_NAME.
function(pageferry_library name)
  cmake_parse_arguments(ARG "" "" "SOURCES;LINKS" ${ARGN})
  add_library(pf_${name} STATIC ${ARG_SOURCES})
  target_include_directories(pf_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src
                                               ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(pf_${name} PUBLIC ${ARG_LINKS})
endfunction()

# pageferry_test(NAME SOURCES ... [LINKS ...]) declares NAME_test, the unit tests of pf_NAME.
function(pageferry_test name)
  cmake_parse_arguments(ARG "" "" "SOURCES;LINKS" ${ARGN})
  add_executable(${name}_test ${ARG_SOURCES})
  target_link_libraries(${name}_test PRIVATE pf_${name} ${ARG_LINKS} GTest::gmock_main)
  add_test(NAME ${name} COMMAND ${name}_test)
endfunction()
