find_package(nlohmann_json REQUIRED)

pageferry_library(facts SOURCES facts.cc LINKS pf_base nlohmann_json::nlohmann_json)
