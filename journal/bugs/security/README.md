# Bugs: security

`./dev journal` writes this table.

| bug | state |
| --- | --- |
| [A refused boot wrote the file that the source was still sending](a-refused-boot-wrote-a-file-in-use.md) | partly fixed |
| [A VMM that kept its memory's file busy as it attached froze the agent](attaching-vmm-froze-the-agent.md) | partly fixed |
| [A VMM that punched holes in its ledger delayed the faults of other VMs](holes-in-a-ledger-delay-others.md) | partly fixed |
| [A hostile host can put off another's reboot](hostile-host-puts-off-a-reboot.md) | partly fixed |
| [Any local user could keep a host from being rebooted](local-user-blocks-a-reboot.md) | partly fixed |
| [An incoming VMM emptied the file that the source was still sending](an-incoming-vmm-emptied-a-file-in-use.md) | fixed |
| [One host could fill the VMM that was launched for another](another-host-could-fill-a-launched-vmm.md) | fixed |
| [A failed move could end another userfaultfd's registration](another-userfaultfd-unregistered.md) | fixed |
| [A VMM keeps a shutdown from cancelling another VM's move](borrowed-id-holds-a-shutdown.md) | fixed |
| [A capability that libvirt adds by itself sent memory in the clear](cleartext-by-capability.md) | fixed |
| [A QEMU that lacked one symbol sent memory in the clear](cleartext-by-missing-symbol.md) | fixed |
| [A domain that pageferry does not support moved in the clear unasked](cleartext-for-what-is-unsupported.md) | fixed |
| [One QEMU's command line makes the planner hang up on its host](command-line-silences-a-host.md) | fixed |
| [Copied disks crossed in the clear](copied-disks-crossed-in-the-clear.md) | fixed |
| [One stranger held the thread that accepts lanes](empty-tls-records.md) | fixed |
| [The first revocation revoked nothing](first-revocation.md) | fixed |
| [Four empty VMs keep all others from booting](four-empty-vms-fill-a-host.md) | fixed |
| [Offers of huge VMs keep another move's cut lanes out](huge-offers-keep-lanes-out.md) | fixed |
| [A flood of key updates held the thread that accepts lanes](key-update-flood.md) | fixed |
| [A VMM that flipped bits in its ledger crashed the agent](ledger-changed-between-two-reads.md) | fixed |
| [Any local user could keep all VMMs from the agent](local-user-kept-vmms-out.md) | fixed |
| [Long texts in facts break `list`, the shutdown and the record of attempts](long-texts-in-facts.md) | fixed |
| [Malformed facts, repeated, block the agent's API](malformed-facts-block-the-api.md) | fixed |
| [A host that named no sources took VMs from any host](no-sources-meant-any-host.md) | fixed |
| [One VMM could attach any number of times](one-vmm-attached-many-times.md) | fixed |
| [A QEMU whose domain has an odd name speaks for any UUID](qemu-speaks-for-any-uuid.md) | fixed |
| [A caller who was refused erased where a VM went](refused-caller-erases-a-departure.md) | fixed |
| [VMMs that were about to be refused filled the agent's address space](refused-vmms-took-address-space.md) | fixed |
| [`systemctl reload` succeeded though the agent had refused the files](reload-succeeded-though-refused.md) | fixed |
| [A revocation fails the moves that a host makes with its new certificate](revocation-goes-by-name.md) | fixed |
| [A host that was revoked in precopy was still handed the VM](revoked-in-precopy.md) | fixed |
| [A planner obeyed an operator whose issuer was revoked](revoked-issuer-still-obeyed.md) | fixed |
