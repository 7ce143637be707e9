"""Turns the VM of a scenario file into the file that QEMU boots."""

import math
import random
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from bare import Command
from bare.image import IMAGE_ADDRESS, LEAF_BYTES, compile_guest, page_tables, write_image
from rig import RigError
from rig.units import MiB, parse_size

from . import board

# A VM, or one of its groups, as bench.scenario.load() returns it.
Spec = dict[str, Any]

# More would need an IOMMU, to remap interrupts.
MOST_VCPUS = 255
_LEAST_MEMORY = 32 * MiB


class Load(NamedTuple):
    """A guest on 2 MiB pages. It has the vCPUs of its `groups`, and one that keeps watch."""

    memory: int
    groups: list[Spec]

    @property
    def vcpus(self) -> int:
        return 1 + sum(int(group["vcpus"]) for group in self.groups)

    @property
    def data_offset(self) -> int:
        """Where in the guest's memory its units begin. They fill the rest."""
        versions = self.memory // board.UNIT_BYTES * board.VERSION_BYTES
        return int(board.VERSIONS_ADDRESS + -(-versions // LEAF_BYTES) * LEAF_BYTES)

    @property
    def units(self) -> int:
        return int((self.memory - self.data_offset) // board.UNIT_BYTES)


def _why_not(group: Spec) -> str | None:
    if group["pattern"] == "distinct" or "shift_every_ms" in group:
        return "a pattern that changes as it goes"
    if not group["ops_per_s"]:
        return "no ops_per_s"
    if parse_size(group["record"]) < board.UNIT_BYTES:
        return "records of less than 4 KiB"
    return None


def load_of(vm: Spec, memory: int | None = None, most_vcpus: int = MOST_VCPUS) -> Load:
    """Where the VM has too many vCPUs, its largest groups give some up."""
    groups, memory = [dict(group) for group in vm["groups"]], memory or parse_size(vm["memory"])
    if parse_size(vm["page_size"]) != LEAF_BYTES or memory % LEAF_BYTES or memory < _LEAST_MEMORY:
        raise RigError("this guest needs 32 MiB of memory or more, in pages of 2 MiB")
    if not 0 < len(groups) <= min(board.GROUPS, most_vcpus - 1):
        raise RigError(f"this guest needs 1 to {board.GROUPS} groups, and more vCPUs than groups")
    for group in groups:
        if reason := _why_not(group):
            raise RigError(f"this guest cannot run the group {group['name']}, which has {reason}")
    load = Load(memory, groups)
    while load.vcpus > most_vcpus:
        max(groups, key=lambda group: group["vcpus"])["vcpus"] -= 1
    return load


def _quantiles(value_at: Callable[[float], float]) -> Any:
    return board.Quantiles(
        *(int(value_at(i / board.QUANTILES)) for i in range(board.QUANTILES + 1))
    )


def _ranks(records: int, theta: float) -> Any:
    """Zipf's law, in which a theta of 0 is uniform. Rank k has the weight from k + ½ to k + 1½."""
    low, high = 0.5 ** (1 - theta), (records + 0.5) ** (1 - theta)
    return _quantiles(lambda at: min(records, (low + at * (high - low)) ** (1 / (1 - theta))))


def _gaps_ns(ops_per_s: float) -> Any:
    """Poisson arrivals. The last bound is such that the gaps below it have their true mean."""
    last = math.log(board.QUANTILES) + 2
    return _quantiles(lambda at: (last if at == 1 else -math.log1p(-at)) * 1e9 / ops_per_s)


def _group(spec: Spec, units: int, dice: random.Random) -> board.Group:
    record = parse_size(spec["record"])
    record_units = record // board.UNIT_BYTES
    first, end = (int(share * (units // record_units)) for share in spec["range"])
    run_records = parse_size(spec.get("cluster", spec["record"])) // record
    runs = (end - first) // run_records
    if runs < spec["vcpus"]:
        raise RigError(f"the group {spec['name']} has too little memory for its vCPUs")
    strides = iter(lambda: dice.randint(runs // 4, runs), None)
    return board.Group(
        vcpus=spec["vcpus"],
        works_before=spec["phase"] != "after_switchover",
        works_after=spec["phase"] != "before_switchover",
        touches=spec["touches"],
        write_share=int(spec["write_fraction"] * 2**32),
        is_sequential=spec["pattern"] == "sequential",
        first_unit=first * record_units,
        record_units=record_units,
        runs=runs,
        run_records=run_records,
        run_stride=next(stride for stride in strides if math.gcd(stride, runs) == 1),
        ranks=_ranks(runs * run_records, spec["theta"] if spec["pattern"] == "zipf" else 0),
        gaps_ns=_gaps_ns(spec["ops_per_s"]),
    )


def build(load: Load, seed: int, file: Path) -> Path:
    dice = random.Random(seed)
    control = board.Control(command=Command.IDLE, vcpus=load.vcpus, units=load.units)
    control.seed, control.watched_from = dice.getrandbits(64), 2**64 - 1
    for index, spec in enumerate(load.groups):
        control.groups[index] = _group(spec, load.units, dice)
    data = range(load.data_offset, load.memory, LEAF_BYTES)
    tables = page_tables(board.TABLES_ADDRESS, load.memory, load.data_offset, data)
    if board.TABLES_ADDRESS + len(tables) > board.ARENAS_ADDRESS:
        raise RigError("this guest has no room for the page tables of so much memory")
    parts = {
        IMAGE_ADDRESS: compile_guest(Path(__file__).parent / "guest", board),
        board.CONTROL_ADDRESS: bytes(control),
        board.TABLES_ADDRESS: tables,
    }
    return write_image(file, parts)
