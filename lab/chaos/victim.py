"""A host whose agent is stopped, made short of something, or killed and given a bad disk."""

import random
import shutil
import signal
import threading
import time

from rig import shortage
from rig.disk import on_a_full_disk


class Victim:
    """Faults on one host take turns."""

    def __init__(self, host, record, seed):
        self.host, self._record = host, record
        # With dice of their own, the departures leave a seed's other damage as it is.
        self._dice = {".": random.Random(seed), "left": random.Random(f"left {seed}")}
        self._state, self._backup = host.config["state_dir"], host.directory / "backup"
        self._backup.mkdir()
        self.turn = threading.Lock()

    def stop(self, for_s):
        with self.turn:
            self._record.add("harm", do="stop", host=self.host.name)
            with self._record.outage(self.host.name):
                self.host.pause()
                time.sleep(for_s)
                self.host.resume()

    def run_short(self, of, spare, for_s):
        """`of` names a function of rig.shortage."""
        with self.turn:
            if not self.host.process.alive:
                return
            self._record.add("harm", do="short", host=self.host.name, of=of)
            with getattr(shortage, of)(self.host.process, self._state if of == "disk" else spare):
                time.sleep(for_s)

    def kill(self, for_s, disk, meanwhile=lambda: None):
        with self.turn:
            was_alive = self.host.process.alive
            self._record.add("harm", do="kill", host=self.host.name, disk=disk)
            with self._record.outage(self.host.name):
                self.host.kill()
                if (code := self.host.process.wait()) != -signal.SIGKILL or not was_alive:
                    self._record.add("crash", who=self.host.name, code=code)
                meanwhile()
                self._spoil(disk)
                time.sleep(for_s)
                usual = self.host.wrapper
                if disk == "full":
                    self.host.wrapper = [*usual, *on_a_full_disk(self._state)]
                spawned_ns = time.monotonic_ns()
                self.host.spawn()
                self.host.wrapper = usual
                self.host.await_listening()
            listening_ns = time.monotonic_ns()
            self.host.connect()
            self._record.add("restart", spawned_ns=spawned_ns, listening_ns=listening_ns)

    def _spoil(self, disk):
        """An old disk is as it was at the kill before, or at the start."""
        self._state.mkdir(exist_ok=True)
        older = self._backup.rename(self._backup.with_name("older"))
        shutil.copytree(self._state, self._backup)
        if disk in ("old", "empty"):
            shutil.rmtree(self._state)
        if disk == "old":
            shutil.copytree(older, self._state)
        for folder, rng in self._dice.items() if disk == "damaged" else ():
            for file in sorted(one for one in (self._state / folder).glob("*") if one.is_file()):
                file.write_bytes(self._damage(rng, bytearray(file.read_bytes())))
        shutil.rmtree(older)

    def _damage(self, rng, content):
        if not content:
            return content
        where = rng.randrange(len(content))
        content[where] ^= 1 << rng.randrange(8)
        return rng.choice((content, content[:where], bytes(len(content))))
