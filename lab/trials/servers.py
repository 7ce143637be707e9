"""Debian's PostgreSQL and MariaDB, each on a scratch folder and a Unix socket, and their load."""

import contextlib
import os
import shutil
import signal
import subprocess
from pathlib import Path

from database.image import english
from rig import RigError, procfs, wait_until
from rig.process import Process
from rig.units import MiB

_CLIENTS = 8
_AS_NOBODY = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]
# The kernel ends all of a namespace's processes with its first, even those that are stopped.
_CONTAINED = ["unshare", "--pid", "--kill-child", *_AS_NOBODY, "--pdeathsig", "KILL"]


def _postgresql(folder, pool_mib):
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    setup = [*_AS_NOBODY, programs / "initdb", "--no-sync", "--auth=trust", "--locale=C", folder]
    subprocess.run(setup, cwd="/", check=True, stdout=subprocess.DEVNULL)
    server = [
        programs / "postgres",
        *("-D", folder, "-k", folder, "--listen_addresses="),
        *(f"--shared_buffers={pool_mib}MB", "--huge_pages=off", "--max_wal_size=2GB"),
        *("--fsync=off", "--synchronous_commit=off", "--dynamic_shared_memory_type=mmap"),
    ]
    client = [f"--pgsql-host={folder}", "--pgsql-user=nobody", "--pgsql-db=postgres"]
    return server, ["--db-driver=pgsql", *client]


def _mariadb(folder, pool_mib):
    subprocess.run([*_AS_NOBODY, "mkdir", folder / "sbtest"], check=True)
    server = [
        *("/usr/sbin/mariadbd", "--no-defaults", "--skip-grant-tables", "--skip-networking"),
        *(f"--datadir={folder}", f"--socket={folder}/socket", f"--tmpdir={folder}"),
        *(f"--innodb-buffer-pool-size={pool_mib}M", "--innodb-log-file-size=2G"),
        *("--innodb-flush-log-at-trx-commit=0", "--innodb-flush-method=nosync"),
    ]
    return server, ["--db-driver=mysql", f"--mysql-socket={folder}/socket"]


ENGINES = {"postgresql": _postgresql, "mariadb": _mariadb}


class Server:
    """A database that holds bank.lua's tables. It ends with the rig."""

    def __init__(self, rig, engine, pool_mib, rows):
        self._rig = rig
        folder, text = rig.directory / engine, rig.directory / "english"
        rig.directory.chmod(0o711)
        folder.mkdir(0o700)
        shutil.chown(folder, "nobody")
        text.write_bytes(english())
        server, client = ENGINES[engine](folder, pool_mib)
        self._process = self._start(engine, _CONTAINED + server)
        self._client = ["sysbench", Path(__file__).with_name("bank.lua"), *client]
        self._client += [f"--english={text}", f"--rows={rows}", f"--threads={_CLIENTS}"]
        wait_until(self._answers, f"{engine} to start", every=0.2)
        for step in ("create", "fill", "age"):
            self._ask(step)

    def start_load(self, rewrite_percent):
        self._start("load", [*self._client, "--time=0", f"--rewrite={rewrite_percent}", "run"])

    def stop(self):
        for process in self._rig.processes():
            process.kill()

    def transactions(self):
        return int(self._ask("count").split()[-1])

    def snapshot(self, file):
        """Stops the server while it copies its largest mapping, which holds the buffer pool."""
        with self._stopped() as pid, open(file, "wb") as copy:
            lines = [line.split() for line in Path(f"/proc/{pid}/maps").read_text().splitlines()]
            ranges = (line[0].split("-") for line in lines if line[1].startswith("rw"))
            pool = max((range(int(start, 16), int(end, 16)) for start, end in ranges), key=len)
            zeros = bytes(MiB)
            with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
                for at in range(0, len(pool) - MiB + 1, MiB):
                    if (part := os.pread(memory.fileno(), MiB, pool.start + at)) != zeros:
                        os.pwrite(copy.fileno(), part, at)
            copy.truncate(len(pool) // MiB * MiB)

    def _start(self, name, command):
        return self._rig.adopt(Process(command, self._rig.directory / f"{name}.log", cwd="/"))

    def _answers(self):
        if not self._process.alive:
            raise self._process.failure("has exited")
        with contextlib.suppress(RigError):
            return self._ask("ping")

    def _ask(self, step):
        done = subprocess.run([*self._client, step], capture_output=True, text=True)
        if done.returncode != 0 or "FATAL" in done.stdout + done.stderr:
            raise RigError(f"sysbench could not {step}: {(done.stdout + done.stderr)[:1000]}")
        return done.stdout

    @contextlib.contextmanager
    def _stopped(self):
        (first,) = procfs.children(self._process.pid)
        os.kill(first, signal.SIGSTOP)
        others = procfs.children(first)
        _signal_all(others, signal.SIGSTOP)
        yield first
        _signal_all([first, *others], signal.SIGCONT)


def _signal_all(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)
