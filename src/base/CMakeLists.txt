pageferry_library(base SOURCES check.cc histogram.cc layout.cc units.cc vm_spec.cc LINKS fmt::fmt)
