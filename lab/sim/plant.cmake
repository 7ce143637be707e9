# cmake -DFILE=... -DRIGHT=... -DWRONG=... -DOUT=... -P plant.cmake
# Writes a copy of FILE with RIGHT replaced by WRONG. If the code has moved on, so that RIGHT is not
# there exactly once, the copy says so when it is run. That fails one test, and not the whole build.
file(READ ${FILE} code)
string(FIND "${code}" "${RIGHT}" first)
string(FIND "${code}" "${RIGHT}" last REVERSE)
if(first EQUAL -1 OR NOT first EQUAL last)
  string(APPEND code "#include \"base/check.h\"\n"
         "static int stale = (PF_CHECK(!\"this bug no longer applies: see planted_bugs.cmake\"), 0);\n")
else()
  string(REPLACE "${RIGHT}" "${WRONG}" code "${code}")
  # It is the simulator that has to find the bug, so the assertions next to it are off.
  string(PREPEND code "#include \"base/check.h\"\n#undef PF_CHECK\n#define PF_CHECK(c) static_cast<void>(c)\n")
endif()
file(WRITE ${OUT} "${code}")
