# bin/ballast has an agent and a libpageferry that accept regions which share their backing, as a
# scenario's ballast does. They are the shipped ones' own objects, and one more, which the linker
# takes in place of src/memory/shared_backing.cc. They must never be installed.
add_library(ballast_waiver OBJECT shared_backing.cc)
target_include_directories(ballast_waiver PRIVATE ${PROJECT_SOURCE_DIR}/src)

add_executable(ballast_agent $<TARGET_OBJECTS:pageferry-agent>)
target_link_libraries(ballast_agent PRIVATE ballast_waiver pf_agent)

add_library(ballast_library SHARED $<TARGET_OBJECTS:pageferry>)
target_link_libraries(ballast_library PRIVATE ballast_waiver $<TARGET_PROPERTY:pageferry,LINK_LIBRARIES>)
target_link_options(ballast_library PRIVATE $<TARGET_PROPERTY:pageferry,LINK_OPTIONS>)

set(folder ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/ballast)
set_target_properties(ballast_agent PROPERTIES
  OUTPUT_NAME pageferry-agent RUNTIME_OUTPUT_DIRECTORY ${folder})
set_target_properties(ballast_library PROPERTIES
  OUTPUT_NAME pageferry LIBRARY_OUTPUT_DIRECTORY ${folder} SOVERSION ${PROJECT_VERSION_MAJOR})
