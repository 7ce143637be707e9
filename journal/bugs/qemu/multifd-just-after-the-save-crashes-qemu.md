# Turning `multifd` on just after the save crashed the source's QEMU

**Fixed.** Cost: `migrate-set-capabilities` is refused for a moment longer, and the adapter waits for that moment before it puts its settings back.

Found by ourselves, by running the tests of QEMU with its migration's thread made 150 ms late.

**How it showed.** A test's own monitor turned the capability `multifd` on at the source while the VM was paused for a move, and QEMU 10 died of a segmentation fault. The agent kept the saved VM for another attempt, and the move could no longer be cancelled. QEMU 7.2 survives.

**Cause.** The adapter refused `migrate-set-capabilities` only until QEMU said that the save had completed. QEMU accepts it from then on, though it has yet to clean up after that migration. Most likely the clean-up then ends channels that were never made; no backtrace was taken.

**Fix.** The blocker, which keeps `savevm` out until the clean-up, keeps that command out too. The adapter's own restoring of the settings waits for the clean-up, for 10 s at most, and is otherwise tried again later.

**Tests.** `test_a_source_outlives_multifd_that_is_turned_on_just_after_its_save`. The test that met it by chance, `test_the_log_is_right_though_an_earlier_moves_settings_could_not_be_put_back`, waits for the save to end.
