"""The two ways to move the guest that the benchmark compares.

Each starts a source and a waiting destination, each with a Monitor, and a `link` between them.
Each has move(passes).
"""

from rig import Endpoint, wait_until

from .monitor import Monitor, monitor_options


class Pageferry:
    def __init__(self, site, guest, link_options):
        self._name, self.alpha, self.beta = guest.name, site.host("alpha"), site.host("beta")
        paths = [site.rig.directory / f"{side}.qmp" for side in ("source", "destination")]
        guest.boot(self.alpha, *monitor_options(paths[0]))
        self.arriving = guest.start(self.beta, *monitor_options(paths[1]), incoming=True)
        wait_until(self.beta.vms, "the destination's QEMU")
        self.source, self.destination = map(Monitor, paths)
        self.link = site.link(self.beta, **link_options)

    def move(self, passes):
        self.alpha.migrate(self._name, self.link, passes)
        self.alpha.wait(self._name, lambda migration: migration.outcome == "completed")


def use_tls(rig, monitor, host, role):
    """Gives QEMU the certificate that an agent would have, under the names that it expects."""
    folder, files = rig.directory / f"{role}-tls", rig.certificate(host)
    folder.mkdir()
    for key, name in (("ca", "ca-cert"), ("certificate", f"{role}-cert"), ("key", f"{role}-key")):
        (folder / f"{name}.pem").symlink_to(files[f"tls.{key}"])
    credentials = {"qom-type": "tls-creds-x509", "id": "tls", "endpoint": role, "dir": str(folder)}
    monitor.execute("object-add", {**credentials, "sanity-check": False})
    monitor.execute("migrate-set-parameters", {"tls-creds": "tls", "tls-hostname": "beta"})


class Qemu:
    """QEMU's own postcopy at its best. Version 7.2 cannot join it with multifd."""

    capabilities = ("events", "postcopy-ram", "postcopy-preempt")
    # With the usual downtime limit, a pass would count as over 300 ms before its end.
    limits = {"max-bandwidth": 1 << 40, "max-postcopy-bandwidth": 0, "downtime-limit": 1}

    def __init__(self, site, guest, link_options):
        paths = [site.rig.directory / f"{side}.qmp" for side in ("source", "destination")]
        guest.await_boot(guest.start_alone(*monitor_options(paths[0])))
        self.arriving = guest.start_alone(*monitor_options(paths[1]), "-incoming", "defer")
        self.source, self.destination = map(Monitor, paths)
        capabilities = [{"capability": name, "state": True} for name in self.capabilities]
        for monitor in (self.source, self.destination):
            monitor.execute("migrate-set-capabilities", {"capabilities": capabilities})
            monitor.execute("migrate-set-parameters", self.limits)
        if site.rig.tls:
            use_tls(site.rig, self.source, "alpha", "client")
            use_tls(site.rig, self.destination, "beta", "server")
        to = Endpoint("beta", "127.0.0.1")
        self.destination.execute("migrate-incoming", {"uri": f"tcp:{to.address}:{to.urgent_port}"})
        self.link = site.link(to, **link_options)

    def begin(self):
        to = self.link.endpoint
        self.source.execute("migrate", {"uri": f"tcp:{to.address}:{to.urgent_port}"})

    def move(self, passes):
        self.begin()
        if passes:
            self.source.time_of("MIGRATION_PASS", {"pass": passes + 1})
        self.source.execute("migrate-start-postcopy")
        self.destination.time_of("MIGRATION", {"status": "completed"})
