# The API's `Cancel` succeeded for a VM that was left paused

**Fixed.** Cost: none.

Found by an independent tester of the core. A move was cancelled in the pause, and the source's VMM would not resume the VM, as QEMU will not while a disk is locked. The call returned OK, and only the reply's `still_paused` told that the VM did not run. `pageferry cancel` exits with 15 there.

**Cause.** The agent gives up on the resume after 2 s, which is inside [the call's wait](cancel-confirmed-before-the-resume.md) of 3 s. The call then looked only at the outcome.

**Fix.** It ends with `DEADLINE_EXCEEDED`, as the API promises, and says that the VM is still paused. Another `Cancel` tries the resume again.

**Test.** `test_nor_is_one_through_the_api_whose_vm_is_left_paused` in [test_last_word.py](../../../tests/handover/test_last_word.py).
