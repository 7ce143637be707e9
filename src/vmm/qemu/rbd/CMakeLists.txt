# The adapter uses the Ceph libraries that QEMU has loaded, and needs only their headers.
target_sources(pageferry-qemu PRIVATE hook.cc image.cc paths.cc)
