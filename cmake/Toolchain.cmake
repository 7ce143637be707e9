set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)
set(CMAKE_BUILD_RPATH_USE_ORIGIN ON) # The lab mounts the build elsewhere.

# It finds bad accesses and races, and has no gain in speed to measure. It is off because the
# programs are then slower, and lack the agent's own allocator and locks. Turn it on for tests, as
# .ci/run does. See journal/measurements/flaky-tests.md.
set(PAGEFERRY_SANITIZE "" CACHE STRING "A value for -fsanitize=, such as address,undefined")

# There is one kind of build: optimised, with line numbers, and with assertions on.
add_compile_options(-O2 -g1 -fno-omit-frame-pointer -fstack-protector-strong)
# Without this, position-independent code inlines no function that another file could call.
add_compile_options(-fno-semantic-interposition)
add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers -Werror)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  add_compile_options(-march=x86-64-v2)
endif()
if(PAGEFERRY_SANITIZE)
  add_compile_options(-fsanitize=${PAGEFERRY_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${PAGEFERRY_SANITIZE})
endif()
if(PAGEFERRY_SANITIZE MATCHES "address" AND CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  add_compile_options(-Wno-maybe-uninitialized) # GCC 12 then finds fault with its own <regex>.
endif()
if(PAGEFERRY_SANITIZE STREQUAL "thread")
  add_library(tsan_suppressions OBJECT ${CMAKE_CURRENT_LIST_DIR}/tsan_suppressions.cc)
  link_libraries(tsan_suppressions)
endif()

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE})
endif()
find_program(MOLD mold)
if(MOLD AND NOT PAGEFERRY_SANITIZE)
  # Otherwise mold 1.10 can make a program that does not load, if its code ends just short of a page.
  add_link_options(-fuse-ld=mold LINKER:-z,separate-loadable-segments)
endif()

find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(fmt REQUIRED)
find_package(GTest REQUIRED)
enable_testing()
