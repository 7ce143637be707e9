"""What a seed draws: the hosts and their settings, the VMs, and the faults with their weights."""

from rig.units import GiB, KiB, MiB

# crowd: small VMs on 3 or 4 hosts. storm: up to 300 vCPUs. opened: ranges are opened while pages
# are missing. ranges: long clean runs. giant: 1 GiB pages. large: up to 2.2 GiB of 2 MiB pages.
# far: a round trip of up to 300 ms. narrow: tiny VMs on 20 or 50 Mbit. Those two paths never heal.
# widows: a small crowd, in most of whose moves the source's VMM dies in the pause.
# unseen: as widows, and something happens that one of the hosts cannot see.
# supervised: a crowd with fences on storage that fails, second boots, and guests that power off.
# peak: a storm of 300 vCPUs meets a barrage of faults. turns: seven VMs queue for two hosts' links.
# fast: the agents are told of 100 Gbit, and faults come while the destination zeroes its pages.
SHAPES = dict(crowd=10, storm=3, opened=3, ranges=4, giant=2, large=0, far=3, narrow=3, widows=6)
SHAPES |= dict(unseen=0, supervised=0, peak=0, turns=0, fast=0)
UNTRACKED_WRITES, ALLOW_LENDING, TRACKED_WRITES = 2, 4, 8
BIG_SHAPES = ("ranges", "large", "giant", "fast")
FAULTS = dict(
    kill=8,
    kill_twice=2,
    kill_both=2,
    term=2,
    stop=4,
    long_stop=1.5,
    bad_disk=4,
    full_disk=1,
    stop_vmm=3,
    restart_behind_stopped_vmm=2,
    cut=7,
    reset=4,
    loss=2,
    damage=2,
    slow_link=1,
    hangup=3,
    log_fails=3,
    log_hangs=1,
    cancel=2,
    cancel_there=2,
    postcopy=2,
    rate=3,
    host_rate=1,
    abandon=0.7,
    take_over=0.7,
    unmap=1,
    one_channel=1.5,
    look=2,
    outage=0.7,
    kill_vmm=1.2,
    power_off=0.8,
    long_path=1.5,
    crawl=1,
    small_packets=1.5,
    failing_disk=1.5,
    hung_disk=1.5,
    stuck_log=0.7,
    log_keeps_failing=0.7,
    kill_vmm_behind_stopped_agent=1,
    late_order=2,
    stale_order=3,
)
# Chance seldom meets these: how many passes to ask for, and then faults as (moment, kind, host).
AIMS = [
    ("any", [("load", "kill_vmm", "source")]),
    ("any", [("loaded", "kill_vmm", "source"), ("loaded", "kill", "to")]),
    ("any", [("loaded", "power_off", "source")]),
    (None, [("load", "outage", None)]),
    (None, [("loaded", "outage", None)]),
    (0, [("resume", "outage", "to")]),
    (0, [("resume", "abandon", None)]),
    (0, [("resume", "one_channel", None)]),
    (0, [("resume", "one_channel", None)]),
    (0, [("resume", "abandon_in_a_cut", "to")]),
    (5, [("log", "log_fails", None)]),
    (None, [("log", "log_fails", None), ("pause", "log_fails", None)]),
    (None, [("pause", "log_hangs", None)]),
    (None, [("time", "rate", None), ("time", "rate", None)]),
    ("any", [("loaded", "cancel", None), ("loaded", "cancel_there", None)]),
    ("any", [("save", "cancel_there", None), ("save", "kill", None)]),
    ("any", [("time", "small_packets", "source"), ("time", "postcopy", None)]),
    ("any", [("pause", "kill_vmm_behind_stopped_agent", None)]),
    ("any", [("load", "kill_vmm_behind_stopped_agent", None)]),
    ("any", [("load", "hung_disk", None), ("loaded", "kill_vmm", "to")]),
    ("any", [("resume", "failing_disk", None), ("end", "kill", None)]),
    ("any", [("load", "late_order", None)]),
    ("any", [("load", "cancel", None), ("load", "kill", "source")]),
    ("any", [("loaded", "take_back", "to")]),
    # The source's agent has the only copy.
    (0, [("resume", "kill_vmm", "source"), ("widowed", "term", "source")]),
    (0, [("resume", "kill_vmm", "source"), ("widowed", "kill", "source")]),
    ("any", [("save", "widow_in_a_cut", "source")]),
    ("any", [("save", "widow_and_lose_the_other", "source")]),
]
# The source's VMM dies in the pause, and the attempt fails. Then the next meets a fault too.
WIDOW_AIMS = [
    ("any", [aim, *more])
    for aim in (
        ("pause", "widow_in_a_cut", "source"),
        ("save", "widow_and_lose_the_other", "source"),
        ("save", "widow_and_lose_the_other", "source"),
        ("load", "lose_both_in_a_cut", None),
        ("loaded", "lose_both_in_a_cut", None),
        ("load", "lose_as_it_is_to_stay", None),
        ("pause", "widow_unheard", "source"),
    )
    for more in (
        [],
        [("next VMM", "any", None)],
        [("next VMM", "any", None), ("next load", "any", None)],
        [("next load", "kill_vmm", "to")],
        [("widowed", "bad_disk", None)],
        [("next load", "kill", None)],
    )
] + [
    ("any", [("load", "kill_vmm", "source"), ("loaded", "take_back", "to")]),
    ("any", [("load", "kill_vmm", "source"), ("load", "power_off", "to")]),
    (0, [("resume", "kill_vmm", "source"), ("widowed", "kill_vmm", "to")]),
    *[("any", [("save", "widow_and_lose_the_other", None), ("widowed", "cancel", None)])] * 2,
    *[("any", [("load", "outlive_a_retry", "to")])] * 4,
    *[("any", [(moment, "widow_and_abandon", None)]) for moment in ("save", "load", "loaded")] * 2,
]
UNSEEN_AIMS = [
    ("any", [aim, *more])
    for aim in (
        ("load", "boot_unseen", "source"),
        ("save", "boot_unseen", "source"),
        ("late in load", "cancel_and_die", None),
        ("late in load", "leave_a_copy_behind", None),
    )
    for more in ([], [], [("widowed", "any", None)])
]
SUPERVISED_AIMS = [
    *(
        ("any", [*first, ("resume", "fail_over", None), ("end", last, None)])
        for first in (
            [],
            [("pause", "back_up", None)],
            *([(moment, "trouble_storage", None)] for moment in ("time", "pause", "load")),
        )
        for last in ("restart_vmm", "fail_over")
    ),
    (5, [("time", "shut_down", None)]),
    (0, [("resume", "shut_down", None)]),
]
PEAK_AIMS = [(passes, [("resume", "barrage", None)]) for passes in (0, 0, 0, 1)]
FAST_AIMS = [("any", [("time", "while_zeroing", None)])] * 2 + [(None, [])]
# A restarted destination does not know what is mapped, and so opens every sealed run.
# What was set aside is then still missing.
OPENING_AIMS = [
    (None, [("late in load", "kill", "to"), *more])
    for more in (
        [],
        [("resume", "kill", None)],
        [("resume", "cut", None)],
        [("resume", "abandon_in_a_cut", "to")],
        [("loaded", "kill", "source")],
    )
]


def draw_setting(rnd, shape):
    if shape == "unseen":
        return draw_setting(rnd, "widows") | dict(shape=shape)
    if shape == "supervised":
        setting = draw_setting(rnd, "crowd") | dict(shape=shape)
        setting["config"]["launcher"] = False  # It would not know each VM's storage.
        return setting
    mbit = {
        "crowd": rnd.choice([1000, 2000, 4000]),
        "storm": rnd.choice([400, 1000]),
        "peak": 400,
        "opened": 1000,
        "widows": 2000,
        "ranges": 6000,
        "large": 8000,
        "giant": 8000,
        "far": 1000,
        "turns": rnd.choice([400, 1000]),
        "fast": 100_000,
        "narrow": rnd.choice([20, 50]),
    }[shape]
    impatient = rnd.random() < (0.5 if shape == "widows" else 0.3) and shape not in ("giant", "far")
    impatient &= shape not in ("peak", "turns")
    config = {
        "link.rate": f"{int(mbit * rnd.choice([0.95, 0.95, 0.95, 0.5, 3]))}Mbit",
        "log_level": "debug",
        "link.silence": rnd.choice(["250ms", "250ms", "1s"]),
        "threads.realtime": False,
        "threads.hashing": rnd.choice([1, 2, 4]),
        "migration.peer_timeout": "1s" if impatient else "40s",
        "migration.pause_timeout": rnd.choice(["500ms", "3s"]) if impatient else "40s",
        "migration.max_blackout": rnd.choice(
            ["40ms", "500ms", "500ms"] if shape in BIG_SHAPES else ["1ms", "40ms", "40ms", "300ms"]
        ),
        "migration.long_first_pass": rnd.choice(["1s", "50ms"]),
        "launcher": shape in ("crowd", "widows") and rnd.random() < 0.3,
    }
    if shape == "opened":
        config |= {"migration.max_blackout": "40ms", "link.rate": "950Mbit"}
    if rnd.random() < 0.3:
        config["migration.tag_memory"] = "128KiB"
    if rnd.random() < 0.4:
        config |= {
            "link.urgent_lanes": rnd.choice([1, 2, 3]),
            "link.bulk_lanes": rnd.choice([1, 2, 3]),
        }
    if rnd.random() < 0.3:
        config |= {"lending.least_budget": "2MiB", "lending.budget_percent": 1}
    if shape == "narrow":
        config["link.rate"] = f"{mbit * rnd.choice([1, 3, 50])}Mbit"
    defaults = rnd.random() < 0.25 and shape not in ("opened", "turns", "fast")
    if defaults:
        config, impatient = dict(launcher=config["launcher"]), False
    return dict(
        shape=shape,
        defaults=defaults,
        delay_ms=rnd.choice([10, 60, 150]) * (shape == "far"),
        mtu=rnd.choice([1500, 1500, 1500, 1280, 576]),
        mbit=mbit,
        impatient=impatient,
        config=config,
        plain=rnd.random() < 0.25,
        realtime_cores=rnd.choice([0, 0, 0, 1, 1, 2]) * (not defaults),
        hosts=rnd.choice(dict(crowd=[3, 3, 4], widows=[3, 3, 4], turns=[2]).get(shape, [2, 3])),
        vms={
            "crowd": rnd.choice([3, 4, 5]),
            "widows": rnd.choice([2, 3]),
            "storm": 2,
            "peak": 1,
            "opened": rnd.choice([1, 2]),
            "ranges": rnd.choice([1, 2]),
            "large": 1,
            "turns": 7,
            "fast": 1,
            "giant": 1,
            "far": rnd.choice([2, 3]),
            "narrow": rnd.choice([1, 2]),
        }[shape],
        harm=rnd.choice([0.3, 1, 1, 1]),
    )


def draw_vm(rnd, setting):
    shape = setting["shape"]

    def huge(least, most):
        return [rnd.randrange(least, most + 1) * 2 * MiB, 2 * MiB]

    def small(least, most):
        return [rnd.randrange(least, most + 1) * 4 * KiB, 4 * KiB]

    extras = [rnd.choice([huge(1, 6), small(1, 3000)]) for _ in range(rnd.choice([0, 0, 1, 2]))]
    if shape == "giant":
        regions = [[rnd.choice([1, 2]) * GiB, GiB]] + extras
    elif shape == "narrow":
        regions = [rnd.choice([huge(2, 3), small(1000, 1500)])]
    elif shape == "far":
        regions = [rnd.choice([huge(5, 12), small(2500, 6000)])]
    elif shape == "opened":
        regions = [huge(30, 50)] + extras
    elif shape in ("large", "fast"):
        regions = [huge(520, 1100)] + extras
    elif shape == "ranges":
        regions = [huge(100 // setting["vms"], 400 // setting["vms"])] + extras
    else:
        regions = [rnd.choice([huge(10, 36), huge(10, 36), small(5000, 16000)])] + extras
    big = shape in BIG_SHAPES
    vcpus = rnd.choice([40, 100, 300]) if shape == "storm" else rnd.choice([2, 5, 17])
    spec = dict(
        regions=regions,
        seed=rnd.getrandbits(40),
        vcpus=vcpus,
        think_us=vcpus * rnd.choice([100, 400, 2000]),
        hot_percent=rnd.choice([1, 3, 10, 30] if big else [20, 100, 100]),
        log=rnd.choice([1, 1, 1, 2] + [0] * (1 if big else 3)),
        lazy=int(rnd.random() < 0.3),
        throttle=rnd.choice([0, 1, 2, 3]),
        thin=int(rnd.random() < (0.15 if big else 0.4)),
        ring_mib=rnd.choice([0, 0, 6, 12]),
        ring_mb_per_s=rnd.choice([20, 60, 200]),
        flags=ALLOW_LENDING | (UNTRACKED_WRITES if rnd.random() < 0.3 else TRACKED_WRITES),
        state_bytes=rnd.choice(
            [0, 0, 100_000, 100_000, 3_000_000] + [40_000_000] * (rnd.random() < 0.2)
        ),
        linger_ms=rnd.choice([0, 300]),
        ticket=(rnd.random() < 0.25) * rnd.randrange(1, 1 << 40),
    )
    if shape in ("narrow", "far"):
        spec["state_bytes"] = min(spec["state_bytes"], 100_000)
    if shape == "fast":
        spec |= dict(hot_percent=rnd.choice([10, 30, 100]))
    if shape == "peak":
        # Small pages come so quickly that vCPUs pile up only where they hardly rest.
        spec |= dict(regions=[rnd.choice([huge(20, 36)] * 3 + [small(10000, 16000)])] + extras)
        spec |= dict(vcpus=300, think_us=30_000, hot_percent=100, thin=0, ring_mib=0, ticket=0)
    if shape == "opened":
        # A ring that takes most of the link is set aside, and the rest converges.
        spec |= dict(
            log=rnd.choice([1, 2]),
            ring_mib=12,
            ring_mb_per_s=rnd.choice([100, 140, 200, 400]),
            ticket=0,
            hot_percent=30,
            vcpus=5,
            think_us=rnd.choice([1000, 3000, 10000]),
        )
    return spec
