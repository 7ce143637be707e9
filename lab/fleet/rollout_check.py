"""The check of a rollout that no operator meddles with. promises.py has the audit's."""


def mistakes(machines, vms, max_out_per_cell, max_out_per_rack):
    """Ends the part of one cell's machines, has their VMs verified, and checks their records.

    A host is out from its first VM's pause until it is up again.
    """
    for machine in machines:
        machine.stop_reboot_agent()
        machine.verify()
    record = [entry for machine in machines for entry in machine.record]
    racks = {machine.name: machine.rack for machine in machines}

    found, out, rebooted, running, verified = [], set(), [], {}, {}
    for entry in sorted(record, key=lambda entry: entry["time"]):
        event, host, vm = entry["event"], entry["host"], entry.get("vm")
        if event in ("paused", "reboot") and host not in out:
            out.add(host)
            in_rack = sum(racks[other] == racks[host] for other in out)
            if len(out) > max_out_per_cell or in_rack > max_out_per_rack:
                found.append(f"too many hosts were out: {sorted(out)}")
        if event == "reboot" and entry["vms"]:
            found.append(f"{host} was let reboot with {entry['vms']}")
        elif event == "up":
            out.discard(host)
            rebooted.append(host)
        elif event == "verified":
            verified.setdefault(vm, []).append(entry["right"])
            running.setdefault((host, vm.rpartition(".")[0] or vm), []).append(vm)
    found += [f"{h} rebooted {rebooted.count(h)} times" for h in racks if rebooted.count(h) != 1]
    found += [f"{vm} is lost, doubled or wrong" for vm in vms if verified.get(vm) != [True]]
    found += [f"{group} share {host}" for (host, _), group in running.items() if len(group) > 1]
    return found
