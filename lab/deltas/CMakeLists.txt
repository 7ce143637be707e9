pkg_check_modules(COMPRESSORS REQUIRED IMPORTED_TARGET liblz4 libzstd)

add_executable(pageferry-deltas compressors.cc contest.cc main.cc)
target_link_libraries(pageferry-deltas
                      PRIVATE pf_agent PkgConfig::COMPRESSORS CLI11::CLI11 nlohmann_json::nlohmann_json)
