# Both libpageferry and the adapter for QEMU have a copy of it.
pageferry_library(fence
  SOURCES bounded_store.cc common_lock.cc digest.cc directory.cc fence.cc fence_boots.cc fence_moves.cc fence_places.cc fence_renewal.cc
          image_time.cc left_image.cc mark.cc mark_file.cc mark_store.cc own_entry.cc own_locks.cc domain_store.cc name_table.cc place_steps.cc
          rbd_mark.cc rbd_record.cc turn_token.cc
  LINKS pf_os)

pageferry_test(fence SOURCES bounded_store_test.cc crowded_mark_test.cc fence_test.cc image_time_test.cc left_image_test.cc many_images_test.cc domain_store_test.cc rbd_mark_test.cc)
