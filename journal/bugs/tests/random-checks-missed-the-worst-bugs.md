# No random check troubled the fence, restarted a VMM or powered a guest off

**Partly fixed.** Cost: about three minutes of one job in CI, and up to a minute more in the chaos of QEMU and of libvirt.

Found by reading. Testers who aimed found dozens of such bugs in 17adea34, on which all chaos had passed.

**Cause.** The lab's VMs had no fence, nobody booted one that was alive, and its guests could not power off.

**Fix.** The new faults have their own dice or come last, so each older seed keeps its faults. A disk that is damaged or comes back old now includes `state_dir/left`.

| where | what is new | with the programs of 17adea34 |
| --- | --- | --- |
| [`chaos --supervised`](../../../lab/chaos/README.md) | All three, among the older faults | 7 episodes from seed 20 to 29 fail: a boot gets in at the source or past the fence, or a power-off is `lost` |
| `histories agents --shape supervised` | All three | A power-off is `LOST`. In that one episode, all 8 boots were refused |
| `chaos qemu` | All three, after its moves | The second QEMU is not refused |
| `chaos libvirt` | A second start and a power-off | The power-off is `lost`. QEMU's own lock refuses the start |
| `chaos fleet --audit` | Each host loses what a reboot does, and boots a VM that has left it | The boots get in |

**What they found.** In 2 of about 45 episodes, storage that had been read-only for a moment failed every later move of that VM. The VMM had kept the descriptor that it opened then. `MarkFile::keeps_lock` now opens the file again, and seed 221 is in `lab/seeds.txt`.

**A wrong guess.** The checker first demanded `cancelled` after any power-off in precopy. But a move may time out just before it.

**What is left.** The chaos of libvirt and of the fleet troubles no storage, and the fleet's powers no guest off. Their histories and QEMU's draw none of this. No power-off in chaos meets a killed agent. A move whose VM is booted elsewhere is judged only for a second run.
CI plays one short history, with no other faults, since that judge raised three false alarms in about 420 moves with all faults. No random check draws an upgrade or a hostile user.

**Tests.** `test_random_faults_break_no_promise` and [test_histories.py](../../../tests/lab/test_histories.py).
