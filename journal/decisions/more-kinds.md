# Domains that were stranded, and `--parallel`

**Problem.** Trials found three kinds of domain that QEMU's own migration moved and that failed with us. And with `--parallel`, which Nova can ask for, no move was ours.

## A DIMM that was plugged in or out
The adapter already followed such a change, and then refused the move out of caution. libvirt gives the destination the memory that the domain has now, and the adapters [compare each backend's name, size and address](../bugs/qemu/backends-changed-places.md). So the refusal went.
It had hidden one thing: the flags by which QEMU 8.1 and later leave a memfd out of the stream were found once, at the start. They are now found for each move.

## A size that is no whole number of huge pages
QEMU 7.2 rounds the file up, but not its block or its dirty bitmap. Carrying that would need a region whose tail no log covers. It now counts as part of the domain's definition, so QEMU's own migration steps in unasked. So do more than 32 backends.

## Devices
QEMU 7.2, 10.0 and 11.1 were searched [for the calls that hand out a pointer](../bugs/qemu/dirty-log-believed-for-any-device.md), for what Nova and virt-install can add.

| device | finding |
| --- | --- |
| `ne2k_pci`, `pcnet`, the other `e1000`s, `mptsas1068`, `pci-ohci`, `usb-bot`, `ES1370`, `sb16`, `amd-iommu`, `sga` | No such call. Listed |
| `ramfb`, `vmware-svga` | They only read through it, or use memory of their own. Listed |
| `virtio-iommu` | It returns each buffer with the length that it wrote. Listed |
| `igb`, `vmxnet3` | They receive by address. Listed, with the exception below |
| vsock | The kernel writes for it, and the machines at hand lack that module. Not listed |
| 9p, smartcards, USB passthrough | Not shown to leave memory alone once the VM has stopped. Not listed |

**A wrong guess.** `e1000e` had been listed as only reading through its pointer. `net_tx_pkt.c`, which `igb` and `vmxnet3` share, maps a packet that is to be sent, and writes its TCP or UDP checksum into it without a mark.
So after a move those bytes may be as the driver left them. That is what a real card leaves there, and QEMU's own migration loses the same write. The alternative was to compare all memory of every such VM, and to fail its move without postcopy.
The three stay listed, and the documents name the exception. `--verify` can count such blocks. This was read in the source, and not provoked.

## `--parallel`
The source only has to pass over `multifd`. The trouble is at the destination, which [listens in QEMU's place](libvirt-proxy.md) and has to yield if the source falls back. QEMU takes one connection from outside, and multifd makes many.

| option | why not |
| --- | --- |
| Relay the connections to QEMU | It copies all memory once more, on one thread |
| Give QEMU the listener by `fd:` | QEMU takes that for a connection |
| Close the listener, and let QEMU bind the port | That resets the connection which told us to |
| **QEMU listens on loopback, and `dup3()` puts our listener in that one's place** | Chosen. It needs none of QEMU's symbols, and the connections keep their order |

Only the last was built. A parallel move is now under the rule on clear text like any other, since the network could otherwise force its fallback.
