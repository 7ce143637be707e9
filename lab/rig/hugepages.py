"""Claims on the machine's huge page pools, which other runs use too.

A pool is only ever added to, and only what was added is taken back. A ledger lists each claim with
the process that owns it, so runs do not count on the same free pages, and whoever comes next gives
back the claims of the dead.
"""

import contextlib
import ctypes
import fcntl
import json
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .procfs import identity
from .units import GiB, MiB, SMALL_PAGE

_LOCK = Path("/run/lock/pageferry-hugepages.lock")
_LEDGER = Path("/run/lock/pageferry-hugepages.json")
# Ordinary memory that growing a pool must leave.
_HEADROOM = 2 * GiB
_PATIENCE_S = 150

_MAP_HUGETLB, _MAP_HUGE_SHIFT, _MADV_POPULATE_WRITE = 0x40000, 26, 23


def available_memory():
    """Ordinary memory that can be had without swapping, in bytes."""
    fields = dict(line.split(":") for line in Path("/proc/meminfo").read_text().splitlines())
    return int(fields["MemAvailable"].split()[0]) * 1024


class Pool:
    """The kernel's pool of one page size. All counts are in pages."""

    def __init__(self, page_bytes):
        self._page_bytes = page_bytes
        self._directory = Path(f"/sys/kernel/mm/hugepages/hugepages-{page_bytes // 1024}kB")

    def _read(self, name):
        return int((self._directory / f"{name}_hugepages").read_text())

    def size(self):
        # Surplus pages have been given back already, and go once their user lets go of them.
        while True:
            surplus, total = self._read("surplus"), self._read("nr")
            if surplus == self._read("surplus"):
                return total - surplus

    def unused(self):
        return self._read("free") - self._read("resv")

    def resize_by(self, pages):
        """Returns the change that the kernel managed."""
        before = self.size()
        (self._directory / "nr_hugepages").write_text(str(max(0, before + pages)))
        return self.size() - before

    def grow(self, pages):
        """Adds all of `pages` and returns True, or adds none."""
        if pages * self._page_bytes > available_memory() - _HEADROOM:
            return False
        added = 0
        for attempt in range(4):
            # The kernel may zero new pages, on one core, so all cores touch the memory first. A
            # kernel that brings its memory up lazily also finds 1 GiB pages only in what was used.
            lacking = (pages - added) * self._page_bytes
            warm(SMALL_PAGE, min(lacking * 4**attempt, available_memory() * 3 // 4))
            added += self.resize_by(pages - added)
            if added >= pages:
                return True
            _defragment()
        self.resize_by(-added)
        return False


def _defragment():
    os.sync()
    for knob, value in (("drop_caches", "3"), ("compact_memory", "1")):
        with contextlib.suppress(OSError):
            Path("/proc/sys/vm", knob).write_text(value)


def _give_back(entries, is_over):
    over = [e for e in entries if not (e["pages"] or e.get("is_stock")) or is_over(e["owner"])]
    for entry in over:
        entry.update(pages=0, is_stock=False)
    for entry in over:
        pool, surplus = Pool(entry["page_bytes"]), entry["added"]
        # The kernel takes back free pages first, and others may be counting on those.
        if claimed := _claimed(entries, entry["page_bytes"]):
            surplus = min(surplus, max(0, pool.unused() - claimed))
        if surplus:
            pool.resize_by(-surplus)
        entry["added"] -= surplus
        if not entry["added"]:
            entries.remove(entry)


def _claimed(entries, page_bytes):
    # Pages that a claim has begun to use count twice, which errs on the safe side.
    return sum(entry["pages"] for entry in entries if entry["page_bytes"] == page_bytes)


def claims():
    return json.loads(_LEDGER.read_text()) if _LEDGER.exists() else []


@contextlib.contextmanager
def _ledger():
    with open(_LOCK, "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        entries = claims()
        try:
            _give_back(entries, lambda owner: identity(owner[0]) != owner)
            yield entries
        finally:
            draft = _LEDGER.with_suffix(".new")
            draft.write_text(json.dumps(entries))
            draft.replace(_LEDGER)


def _try_to_claim(page_bytes, pages, may_grow):
    """Returns None if the pages can be had once other processes have given the stock back."""
    with _ledger() as entries:
        pool, owner = Pool(page_bytes), identity(os.getpid())
        lacking = max(0, pages - max(0, pool.unused() - _claimed(entries, page_bytes)))
        if not lacking or may_grow and pool.grow(lacking):
            entries.append(dict(owner=owner, page_bytes=page_bytes, pages=pages, added=lacking))
            return True
        alike = [entry for entry in entries if entry["page_bytes"] == page_bytes]
        stocked = sum(entry["added"] for entry in alike if entry.get("is_stock"))
        is_in_use = any(entry["pages"] and entry["owner"] != owner for entry in alike)
        return None if is_in_use and pages <= stocked else False


def claim(page_bytes, pages):
    """Sets pages aside for this process. Returns False if they cannot be had.

    Where memory is too fragmented for more, it waits for others to be done with the stock.
    """
    try:
        answer = _try_to_claim(page_bytes, pages, may_grow=True)
        deadline = time.monotonic() + _PATIENCE_S
        while answer is None and time.monotonic() < deadline:
            time.sleep(0.2)
            answer = _try_to_claim(page_bytes, pages, may_grow=False)
        return bool(answer)
    except OSError:
        return False


def stock(page_bytes, pages):
    """Adds pages that any claim may use, if they can be had, until this process calls release().

    Growing the pool is slow, and holds up every other rig meanwhile.
    """
    with contextlib.suppress(OSError), _ledger() as entries:
        if Pool(page_bytes).grow(pages):
            entry = dict(owner=identity(os.getpid()), page_bytes=page_bytes, pages=0, added=pages)
            entries.append(entry | {"is_stock": True})


def release():
    """Ends all claims of this process, and its stock."""
    with contextlib.suppress(OSError), _ledger() as entries:
        _give_back(entries, lambda owner: owner[0] == os.getpid())


def warm(page_bytes, size):
    """Touches `size` bytes of free memory, on all cores.

    Where the machine is itself a VM, the first touch of its memory costs seconds per GiB, which
    would otherwise be timed as the mover's.
    """
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
    if page_bytes > SMALL_PAGE:
        flags |= _MAP_HUGETLB | (page_bytes.bit_length() - 1) << _MAP_HUGE_SHIFT
    step = max(page_bytes, 64 * MiB)
    # Unlike mmap.madvise, a call through ctypes lets other threads run.
    madvise = ctypes.CDLL(None).madvise
    madvise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
    with mmap.mmap(-1, size, flags) as memory, ThreadPoolExecutor(os.cpu_count()) as threads:
        if page_bytes == SMALL_PAGE:
            with contextlib.suppress(OSError):
                memory.madvise(mmap.MADV_HUGEPAGE)
        base = ctypes.addressof(ctypes.c_char.from_buffer(memory))
        for offset in range(0, size, step):
            threads.submit(madvise, base + offset, min(step, size - offset), _MADV_POPULATE_WRITE)
