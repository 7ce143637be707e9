cmake_minimum_required(VERSION 3.25)
project(pageferry VERSION 0.1.0 LANGUAGES C CXX)

include(cmake/Toolchain.cmake)
include(cmake/Targets.cmake)

# Each folder depends only on those above it.
add_subdirectory(src/base)
add_subdirectory(src/wire)
add_subdirectory(src/core)
add_subdirectory(src/os)
add_subdirectory(src/memory)
add_subdirectory(src/vmm)
add_subdirectory(src/net)
add_subdirectory(proto)
add_subdirectory(src/agent)
add_subdirectory(src/cli)
add_subdirectory(lab/link)
add_subdirectory(lab/guest)
