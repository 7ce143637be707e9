# cmake -DSRC=... -DBUGS=... -P check_points.cmake
# Fails unless the points in SRC and the list of BUGS have the same names.
cmake_minimum_required(VERSION 3.25)

file(GLOB_RECURSE files ${SRC}/*.cc)
foreach(file IN LISTS files)
  file(READ ${file} code)
  string(REGEX MATCHALL "PF_BUG\\([a-z_0-9]+\\)" found "${code}")
  list(APPEND points ${found})
endforeach()
list(TRANSFORM points REPLACE "PF_BUG\\((.*)\\)" "\\1")

foreach(name IN LISTS points BUGS)
  if(NOT name IN_LIST points)
    message(SEND_ERROR "planted_bugs.cmake has ${name}, but no file of src has PF_BUG(${name})")
  elseif(NOT name IN_LIST BUGS)
    message(SEND_ERROR "src has PF_BUG(${name}), but planted_bugs.cmake does not plant it")
  endif()
endforeach()
