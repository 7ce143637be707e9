# A test took a snapshot before QEMU had cleaned up

**Fixed.** Cost: none. The fault was in the test.

Found by CI, once, on QEMU 10.

**How it showed.** `test_a_vm_stays_until_qemu_has_cleaned_up_after_a_migration_of_its_own` lost its QEMU at a `savevm`. QEMU's last words were `migration_iteration_finish: Unknown ending state 1`.

**Cause.** The test holds the thread of one of QEMU's own migrations, which has failed, lets it go, and then gave `savevm` at once. QEMU accepts that as soon as the status is `failed`, although the thread has yet to end. Both then use QEMU's one migration state: the thread finds the snapshot's status there, and cleans up under it. The adapter disables those commands until the clean-up of a migration of its own, but leaves QEMU's migrations alone.

**Proof.** Without our library, a `savevm` at that point ends QEMU 7.2 with a segmentation fault and QEMU 10 with an abort. With the thread made 3, 12 or 100 ms late, the test failed each time on one QEMU or both, at 3 ms with CI's message.

**Fix.** The test first waits until `query-yank` no longer lists the migration, which is the clean-up's last step. It asserts all that it did, and passes with those delays. The other tests of QEMU give `savevm` only after a migration of the adapter's, or once the VM's status is `postmigrate`, which the thread sets as it schedules the clean-up.
