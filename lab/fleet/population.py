"""Draws the hosts and VMs of one simulated cell. Sizes are in GiB."""

HOST_GIB = 2048
VMS_PER_HOST = 20
HOSTS_PER_RACK = 20
BIG_GIB = (256, 768)
SMALL_PAGE, LARGE_PAGE = 2 << 20, 1 << 30


def _deal_big_vms(dice, hosts, count):
    for n in range(count):
        gib = dice.randint(*BIG_GIB)
        # Each host keeps room for a few small ones.
        host = dice.choice([host for host in hosts if host["left"] >= gib + 64])
        host["vms"].append(dict(gib=gib, page=LARGE_PAGE if n % 3 == 0 else SMALL_PAGE))
        host["left"] -= gib


def _split(dice, gib, count):
    """Returns `count` sizes that are skewed, smaller than a big VM, and add up to `gib`."""
    weights = [dice.lognormvariate(0, 1) for _ in range(count)]
    sizes = [min(BIG_GIB[0] - 1, 1 + int((gib - count) * w / sum(weights))) for w in weights]
    while sum(sizes) < gib:
        n = dice.randrange(count)
        sizes[n] = min(BIG_GIB[0] - 1, sizes[n] + 1 + (gib - sum(sizes)) // count)
    return sizes


def _deal_small_vms(dice, hosts, count):
    left = sum(host["left"] for host in hosts)
    for host in hosts:
        share = round(count * host["left"] / left)
        sizes = _split(dice, host["left"], share)
        host["vms"] += [dict(gib=gib, page=SMALL_PAGE) for gib in sizes]
        count, left = count - share, left - host.pop("left")


def _name_vms(dice, cell, hosts):
    vms = [(host["name"], vm) for host in hosts for vm in host["vms"]]
    for n, (_, vm) in enumerate(vms):
        vm["name"] = f"{cell}-vm{n}"
    dice.shuffle(vms)
    for group in range(len(vms) // 5 // 3):
        members = {}
        while len(members) < 3:
            host, vm = vms.pop()
            members.setdefault(host, vm)
        for n, vm in enumerate(members.values()):
            vm["name"] = f"{cell}-group{group}.{n}"


def _pools(vms):
    """The pools are fixed at boot. Each has its share of the host's free memory."""
    used = sum(vm["gib"] for vm in vms)
    on_large = sum(vm["gib"] for vm in vms if vm["page"] == LARGE_PAGE)
    large = on_large * HOST_GIB // used if vms else BIG_GIB[1]
    return [dict(gib=HOST_GIB - large, page=SMALL_PAGE), dict(gib=large, page=LARGE_PAGE)]


def draw_cell(dice, cell, count):
    hosts = [
        dict(name=f"{cell}-h{n}", rack=f"{cell}-r{n // HOSTS_PER_RACK}", vms=[])
        for n in range(count)
    ]
    busy = dice.sample(hosts, count - max(1, round(count * 0.02)))
    for host in busy:
        host["left"] = round(HOST_GIB * dice.uniform(0.85, 0.95))
    vms = count * VMS_PER_HOST
    _deal_big_vms(dice, busy, vms // 20)
    _deal_small_vms(dice, busy, vms - vms // 20)
    _name_vms(dice, cell, busy)
    for host in hosts:
        host["pools"] = _pools(host["vms"])
    return hosts
