pkg_check_modules(COMPRESSORS REQUIRED IMPORTED_TARGET liblz4 libzstd)

add_executable(pageferry-deltas contest.cc main.cc rivals.cc)
target_link_libraries(pageferry-deltas
                      PRIVATE pf_agent PkgConfig::COMPRESSORS CLI11::CLI11 nlohmann_json::nlohmann_json)
