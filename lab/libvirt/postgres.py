"""A domain that runs Debian's PostgreSQL from its disk, and pgbench against it."""

import functools
import os
import re
import shutil
import signal
import subprocess

from qemu import image
from rig import RigError, wait_until
from rig.process import PATIENCE_S, Process
from suites import OWN

from .domain import Domain

_BIN, _SHARE = f"usr/lib/postgresql/{OWN.postgresql}/bin", "usr/share/postgresql"
_NOBODY = 65534
_AS_NOBODY = ["setpriv", f"--reuid={_NOBODY}", f"--regid={_NOBODY}", "--clear-groups"]
_AS_NOBODY += ["--pdeathsig=KILL"]
# Commits wait for the disk, as they do by default.
_SETTINGS = """
listen_addresses = '*'
unix_socket_directories = ''
dynamic_shared_memory_type = mmap
shared_buffers = {buffers_mib}MB
jit = off
"""
_TOTALS = """select
    (select count(*) from pgbench_history), (select sum(delta) from pgbench_history),
    (select sum(abalance) from pgbench_accounts), (select sum(tbalance) from pgbench_tellers),
    (select sum(bbalance) from pgbench_branches)"""


class PostgresDomain(Domain):
    """Its database has pgbench's tables at that `scale`, which is some 15 MiB for each step."""

    def __init__(self, cloud, scale, mib, **options):
        super().__init__(cloud, mib=mib, **options)
        packages = [f"postgresql-{OWN.postgresql}", f"postgresql-client-{OWN.postgresql}"]
        download = functools.partial(image.fetch, lambda: packages)
        debian = image.unpacked(cloud.rig.programs.parent / "debian-postgresql", download)
        self._root = cloud.rig.directory / "postgres"
        self.bin, self.log = self._root / _BIN, cloud.rig.directory / "postgres.log"
        self._copy_programs(debian)
        self._make_database(scale, buffers_mib=mib // 4)
        raw = cloud.storage / f"{self.name}.raw"
        image.output("mkfs.ext4", "-qd", self._root, raw, f"{1024 + 50 * scale}M")
        self.make_disk(raw)
        self.fields["kernel_line"] += " from_disk=/start"

    def _copy_programs(self, debian):
        root = self._root
        for folder in (_BIN, _SHARE):
            shutil.copytree(debian / folder, root / folder, ignore=shutil.ignore_patterns("man"))
        shutil.copytree(
            debian / _BIN / "../lib",
            root / _BIN / "../lib",
            ignore=shutil.ignore_patterns("bitcode"),
        )
        image.copy_libraries(self.bin / "postgres", root)
        for folder in ("data", "dev", "etc", "usr/share/zoneinfo"):
            (root / folder).mkdir()
        shutil.copy("/usr/share/zoneinfo/UTC", root / "usr/share/zoneinfo")
        (root / "etc/passwd").write_text(f"nobody:x:{_NOBODY}:{_NOBODY}::/:\n")
        start = f"-c {_NOBODY}:{_NOBODY} -x /{_BIN}/postgres -p /no-pid -- -D /data"
        (root / "start").write_text(f"exec /busybox start-stop-daemon -S {start}\n")
        shutil.chown(root / "data", _NOBODY, _NOBODY)

    def _make_database(self, scale, buffers_mib):
        """Does it on this machine, since an emulated guest would take minutes."""
        data = self._root / "data"
        initdb = [self.bin / "initdb", "-D", data, "-U", "postgres", "--auth=trust", "--no-locale"]
        image.output(*_AS_NOBODY, *initdb, "--no-sync", cwd=data, env={**os.environ, "TZ": "UTC"})
        (data / "postgresql.conf").write_text(_SETTINGS.format(buffers_mib=buffers_mib))
        (data / "pg_hba.conf").write_text("local all all trust\nhost all all all trust\n")
        alone = [self.bin / "postgres", "-D", data, "-h", "", "-k", data, "-F"]
        server = self.cloud.rig.adopt(Process([*_AS_NOBODY, *alone], self.log, cwd=data))
        wait_until(lambda: self._try("pg_isready", "-h", data).returncode == 0, "PostgreSQL")
        self._run("pgbench", "-h", data, "-i", "-I", "dtGvp", "-s", scale)
        server.signal(signal.SIGINT)
        server.wait()

    def command(self, program, *arguments):
        words = ["env", "PGUSER=postgres", f"PGHOST={self.address}", self.bin / program, *arguments]
        return [*self.cloud.in_network, *map(str, words)]

    def _try(self, *arguments):
        command = self.command(*arguments)
        return subprocess.run(command, capture_output=True, text=True, timeout=2 * PATIENCE_S)

    def _run(self, program, *arguments):
        done = self._try(program, *arguments)
        if done.returncode != 0:
            raise RigError(f"{program} failed: {done.stderr}")
        return done.stdout.strip()

    def is_up(self):
        return self._try("pg_isready", "--timeout", 2).returncode == 0

    def query(self, sql):
        """Returns the numbers in the one row of the answer."""
        return [int(field or 0) for field in self._run("psql", "-XAtc", sql).split("|")]


class Pgbench:
    """Runs TPC-B against the domain until finish()."""

    def __init__(self, domain, clients):
        self._domain, folder = domain, domain.cloud.rig.directory
        self._records = folder / "transactions"
        flags = ["-n", "-c", clients, "-T", 86400, "--log", "--log-prefix", self._records]
        process = Process(domain.command("pgbench", *flags), folder / "pgbench.log")
        self._process = domain.cloud.rig.adopt(process)
        self._times = []

    def await_transactions(self, count):
        """Waits until that many more have been committed."""

        def committed():
            if not self._process.alive:
                raise self._process.failure("has given up")
            return self._domain.query("select count(*) from pgbench_history")[0]

        goal = committed() + count
        wait_until(lambda: committed() >= goal, "pgbench's transactions", every=0.5)

    def finish(self):
        """Returns the number of transactions, once it has checked that none failed, that each one
        is in the database, and that the balances of accounts, tellers and branches agree."""
        self._process.signal(signal.SIGALRM)  # Its time is up.
        exit_code, said = self._process.wait(), self._process.log.read_text()
        if exit_code != 0 or "number of failed transactions: 0 " not in said:
            raise self._process.failure("saw transactions fail")
        acknowledged = int(re.search(r"actually processed: (\d+)", said)[1])
        stored, *balances = self._domain.query(_TOTALS)
        if stored != acknowledged or len(set(balances)) != 1:
            raise RigError(f"{stored} of {acknowledged} are stored, and the sums are {balances}")
        for line in self._records.with_suffix(f".{self._process.pid}").read_text().splitlines():
            _, _, took_us, _, done_s, done_us = map(int, line.split())
            done = done_s + done_us / 1e6
            self._times.append((done - took_us / 1e6, done))
        return acknowledged

    def latencies_ms(self, start, end):
        """After finish(), those of the transactions that began between two time.time()s."""
        return [1e3 * (done - sent) for sent, done in self._times if start <= sent < end]
