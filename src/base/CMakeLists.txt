pageferry_library(base SOURCES check.cc units.cc vm_spec.cc LINKS fmt::fmt)
