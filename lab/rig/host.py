"""A host: one agent, with its own loopback address, sockets and disk."""

import contextlib
import json
import signal
import socket
import subprocess
import threading
from typing import NamedTuple

from . import keepers, procfs
from .api import Api
from .network import loopback_address
from .process import PATIENCE_S, Process, wait_until


class Endpoint(NamedTuple):
    """Where a source connects, and the name that it expects in the certificate there."""

    name: str
    address: str
    urgent_port: int = 7420
    bulk_port: int = 7421

    @property
    def endpoint(self):
        return self

    def cli_flags(self):
        return [
            *("--to", f"{self.address}:{self.urgent_port}"),
            *("--bulk-port", str(self.bulk_port)),
            *("--destination-name", self.name),
        ]


def write_toml(file, settings):
    """`settings` are by dotted key."""
    lines = (f"{key} = {json.dumps(value, default=str)}\n" for key, value in settings.items())
    file.write_text("".join(lines))


def _route(to):
    address = f"{to.address}:{to.urgent_port}"
    return dict(destination=address, bulk_port=to.bulk_port, destination_name=to.name)


def _request(vm, to, precopy_passes, lend_pages, verify=False, cap=None):
    return dict(
        vm=vm,
        **_route(to),
        precopy_passes=precopy_passes,
        lend_pages=lend_pages,
        verify=verify,
        postcopy_cap=cap,
    )


class Host:
    """`config` holds the agent's settings by dotted key, and is written anew at each start().

    Migrations and VMs are returned with the fields of agent.proto, and enums as lower-case words.
    """

    def __init__(self, programs, directory, name, config, tls):
        self.name, self.directory, self.tls = name, directory / name, tls
        self.directory.mkdir()
        self.endpoint = Endpoint(name, loopback_address())
        self.api_socket, self.vmm_socket = self.directory / "api.sock", self.directory / "vmm.sock"
        self.config = {
            "state_dir": self.directory / "state",
            "local.api_socket": self.api_socket,
            "local.vmm_socket": self.vmm_socket,
            "link.listen": self.endpoint.address,
            "migration.sources": ["*"],
            **config,
        }
        self.config_file = self.directory / "agent.toml"
        # A command that the host's programs are run under.
        self.wrapper = []
        # Its Namespace, if it has a network of its own.
        self.network = None
        # The agent's program, and a command that it alone is run under.
        self.agent, self.agent_wrapper = programs / "pageferry-agent", []
        self.launch = Process
        self.log = directory / f"{name}.log"
        self.process = self.api = None
        self.programs = programs
        self._cpu_of_the_dead = 0.0
        self._killed_pid = None
        self._accounting = threading.RLock()

    def move_to(self, network):
        """Has its programs start in that Namespace, and listen on whatever is plugged in there."""
        self.network, self.wrapper = network, list(network.wrapper)
        self.config["link.listen"] = "0.0.0.0"

    def confine(self, cores):
        """Has the agent start on those cores alone, and be told of them."""
        self.config["threads.cpus"] = ",".join(map(str, cores))
        self.agent_wrapper = ["taskset", "-c", self.config["threads.cpus"]]

    # The agent's process.

    def spawn(self):
        """Starts the agent, and does not wait for it."""
        write_toml(self.config_file, self.config)
        flags = ["--config", self.config_file, *["--insecure-no-tls"] * (not self.tls)]
        command = [*self.wrapper, *self.agent_wrapper, self.agent, *flags]
        self.process = self.launch(command, self.log)

    def start(self):
        """Starts the agent, or restarts one that was killed, and waits until it answers."""
        self.spawn()
        self.connect()

    def await_listening(self):
        wait_until(self._is_listening, f"the agent of {self.name} to listen")

    def connect(self):
        self.await_listening()
        self.api = Api(self.api_socket)
        self.vms()

    def _is_listening(self):
        if not self.process.alive:
            raise self.process.failure(f"exited with {self.process.wait()} as it started")
        with socket.socket(socket.AF_UNIX) as probe:
            if probe.connect_ex(str(self.api_socket)) != 0:
                return False
            # A child that a killed agent was starting holds its listener for a moment.
            maker = probe.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED)
            return maker == self.process.pid or maker != self._killed_pid

    def kill(self):
        with self._accounting:
            self._cpu_of_the_dead = self.cpu_seconds()
            self._killed_pid = self.process.pid
            self.process.kill()

    def keepers(self):
        """The ids of the keepers that this host's agents have started."""
        return keepers.find(self.directory)

    def kill_keepers(self, vm=None):
        """With its agent and its VMMs killed too, nothing is left of the host but its disk."""
        keepers.kill(self.directory, vm)

    def stop(self):
        """Asks the agent to exit, and returns its exit code."""
        self.process.signal(signal.SIGTERM)
        return self.process.wait()

    def pause(self):
        self.process.signal(signal.SIGSTOP)

    def resume(self):
        self.process.signal(signal.SIGCONT)

    def threads(self):
        """The names of the agent's threads, by id."""
        return procfs.threads(self.process.pid, "comm")

    def cpu_seconds(self):
        """The CPU time of this agent and of those that were killed before it."""
        with self._accounting, contextlib.suppress(OSError):
            if self.process.alive:
                return self._cpu_of_the_dead + procfs.cpu_seconds(self.process.pid)
        return self._cpu_of_the_dead

    def extra_memory(self):
        """The agent's memory now, guest memory aside. It is 0 if it changed under our eyes."""
        with contextlib.suppress(OSError):
            return procfs.extra_memory(self.process.pid)
        return 0

    # The agent's API. `vm` may also be a migration's id.

    def migrate(
        self, vm, to, precopy_passes=None, lend_pages=False, verify=False, cap=None, max_rate_gbit=0
    ):
        """Starts moving a VM to a Host, a Link or an Endpoint. `cap` is a PostcopyCap's fields."""
        request = _request(vm, to.endpoint, precopy_passes, lend_pages, verify, cap)
        return self.api.call("Migrate", **request, max_rate_gbit=max_rate_gbit)

    def dry_run(self, vm, to, precopy_passes=None, lend_pages=False, sample_s=0.2):
        migration = _request(vm, to.endpoint, precopy_passes, lend_pages)
        return self.api.call("DryRun", migration=migration, sample_s=sample_s)

    def status(self, vm, **options):
        return self.api.call("GetMigration", id_or_vm=vm, **options)

    def watch(self, vm):
        return self.api.stream("WatchMigration", id_or_vm=vm)

    def wait(self, vm, condition=lambda migration: migration.outcome):
        """Returns the migration once it meets `condition`; by default, once it has ended."""

        def poll():
            migration = self.status(vm)
            if condition(migration):
                return migration
            if migration.outcome:
                raise self.process.failure(f"ended a migration too soon: {migration}")

        return wait_until(poll, f"the migration of {vm} on {self.name}")

    def cancel(self, vm):
        """Calls the move off. Only its outcome says that a paused VM stays."""
        return self.api.call("Cancel", id_or_vm=vm, no_wait=True)

    def switch_over(self, vm):
        return self.api.call("SwitchOver", id_or_vm=vm)

    def set_max_rate(self, gbit, vm=""):
        return self.api.call("SetMaxRate", id_or_vm=vm, gbit=gbit)

    def abandon(self, vm):
        return self.api.call("Abandon", id_or_vm=vm)

    def forget_departure(self, vm):
        return self.api.call("ForgetDeparture", vm=vm, not_running_elsewhere=True)

    def take_over(self, vm):
        return self.api.call("TakeOver", id_or_vm=vm, source_is_powered_off=True)

    def take_back(self, vm):
        return self.api.call("TakeBack", id_or_vm=vm, destination_is_powered_off=True)

    def retry(self, vm, to=None):
        route = _route(to.endpoint) if to else {}
        return self.api.call("Retry", id_or_vm=vm, not_started_elsewhere=True, **route)

    def migrations(self):
        return self.api.call("ListMigrations").migrations

    def vms(self):
        return {vm.name: vm for vm in self.api.call("ListVms").vms}

    # The CLI.

    def cli_command(self, *arguments):
        return [
            *self.wrapper,
            self.programs / "pageferry",
            "--socket",
            self.api_socket,
            *arguments,
        ]

    def cli(self, *arguments):
        """Runs the CLI against this host, and returns the CompletedProcess."""
        command = self.cli_command(*arguments)
        return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
