# A domain with shared memory in a plain file could not move at all

**Fixed.** Cost: none.

Found by an independent tester of the connectors.

**How it showed.** With `<source type='file'/>` and shared access, as Nova's file-backed memory has, every move failed. What a domain was started with should lead to QEMU's own migration.

**Cause.** Only the library refused such a file, and its refusals count as something that anyone could have caused.

**Fix.** The adapter refuses it as it looks at the definition.

**Test.** `test_shared_memory_in_a_plain_file_is_the_users_choice_of_qemus_own_migration`.
