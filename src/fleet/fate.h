#pragma once

#include "fleet/host.h"

// What proves that a move has not lost its VM, when its source cannot tell how it ended.
//
// A name proves nothing, since a VM that was lost is booted afresh under it, on any host. So a
// claim notes the move's id and its two VMMs. In all of this, a host that has not been heard is
// null.
namespace pageferry::fleet {

void note_source_vmm(v1::Claim& claim, const Vm& vm);
// Notes what the latest reports add, and returns whether that was anything.
bool note_identities(v1::Claim& claim, const Host* from, const Host* to);
// The same for the QEMU that receives a domain by QEMU's own migration, which has no id there.
bool note_receiving_qemu(v1::Claim& claim, const Host* from, const Host* to);
// The same for one that no planner has seen waiting, by when it was started.
bool note_receiving_qemu_by_its_age(v1::Claim& claim, const Host* from, const Host* to);
bool is_being_sent_by_qemu(const v1::Claim& claim, const Host* from);
// That QEMU is still there, and has yet to be seen with all of the domain.
bool is_awaited_by_qemu(const v1::Claim& claim, const Host* to);
// That QEMU runs the guest, and the source has sent it all memory.
bool runs_with_all_memory(const v1::Claim& claim, const Host* from, const Host* to);
// Whether a departure that its source calls completed still needs the word of the QEMU that was
// seen to wait for it. After QEMU's own postcopy, a libvirtd that restarts there may yet end that
// QEMU.
bool needs_destinations_word(const v1::Claim& claim, const v1::Migration& completed);

// Whether the claim's VM is known to have had another VMM at its source than this one.
bool is_a_namesake(const v1::Claim& claim, const Vm& vm);
bool is_of_a_namesake(const v1::Claim& claim, const v1::Migration& departure);

// Whether the source's own list of moves has it.
bool is_told(const v1::Claim& claim, const Host* from);
bool is_arriving(const v1::Claim& claim, const Host* to);
bool has_arrived(const v1::Claim& claim, const Host* to);
bool has_arrived_stopped(const v1::Claim& claim, const Host* to);
// Its source has handed the VM over and still waits, but the destination has rebooted since, or has
// been called dead. Such a move never ends by itself.
bool is_stranded(const v1::Claim& claim, const Host* from, const Host* to);
// The same by the source's word, which needs no claim: the destination has answered that no VMM
// there has this move, or may yet bring it.
bool is_disowned(const v1::Migration& departure, const Host* to);
// The source has handed the VM over and waits, and the destination has not called the move
// completed. A host that has left the cell is silent for ever, and may still take VMs.
bool depends_on_destination(const v1::Migration& departure, const Host* to);
// The source's word that this very move has completed, or null.
const v1::Migration* find_completion(const v1::Claim& claim, const Host* from);
bool is_handed_over_by_its_source(const v1::Claim& claim, const Host* from);
// The same, or the QEMU that the domain was to leave says that it runs.
bool is_domain_safe_by_its_source(const v1::Claim& claim, const Host* from);
// Its VMM at the source runs it, is moving it anew, or has handed all of it over.
bool is_safe_by_its_source(const v1::Claim& claim, const Host* from);

}  // namespace pageferry::fleet
