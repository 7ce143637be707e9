"""packaging/nova/mend-record, on stand-ins for Nova. `./dev chaos nova` has a real one."""

import copy
import runpy
import sys
from types import SimpleNamespace
from unittest import mock

import pytest
from support import ROOT

RUNNING, PAUSED, SHUT_OFF = 1, 3, 4
ERRORS = "ConsoleNotAvailable InstanceNotFound InstanceInvalidState NovaException".split()


class Cloud:
    """An instance whose latest move was from a to b. It stands for both nova-computes and Neutron.

    `domains` has the power state of each host's domain, and `bindings` the hosts of its one port,
    the active one first.
    """

    port_bindings_path = "%s"

    def __init__(self, host, vm_state, move, domains, power_state=RUNNING):
        self.domains, self.bindings, self.tasks_seen = domains, [host], set()
        self.errors = SimpleNamespace(**{name: type(name, (Exception,), {}) for name in ERRORS})
        self.instance = mock.Mock(host=host, vm_state=vm_state, power_state=power_state)
        self.instance.configure_mock(task_state=None, obj_clone=lambda: copy.copy(self.instance))
        self.move = mock.Mock(id=1, status=move, migration_type="live-migration")
        self.move.configure_mock(source_compute="a", dest_compute="b")

    def mend(self):
        """Returns the script's refusal, if it has one."""
        nova = mock.Mock(exception=self.errors)
        nova.compute.power_state.configure_mock(RUNNING=RUNNING, PAUSED=PAUSED, SHUTDOWN=SHUT_OFF)
        nova.objects.Migration = SimpleNamespace
        nova.objects.MigrationList.get_by_filters.return_value = [self.move]
        for maker in (nova.compute.rpcapi.ComputeAPI, nova.network.neutron.API):
            maker.return_value = self
        nova.network.neutron.get_client.return_value = self
        modules = {"nova": nova, "oslo_messaging": SimpleNamespace(MessagingTimeout=TimeoutError)}
        for name in ("monkey_patch", "compute", "network", "scheduler.client"):
            modules[f"nova.{name}"] = getattr(nova, name)
        with mock.patch.dict(sys.modules, modules):
            script = runpy.run_path(str(ROOT / "packaging/nova/mend-record"))
        try:
            script["mend"](None, self.instance)
        except SystemExit as refusal:
            return str(refusal)
        finally:
            assert self.instance.task_state is None

    def record(self):
        return self.instance.host, self.instance.vm_state, self.move.status, self.bindings

    def get_console_output(self, _, there, lines):
        self.tasks_seen.add(self.instance.task_state)
        if there.host not in self.domains:
            raise self.errors.InstanceNotFound

    def get_instance_diagnostics(self, _, there):
        if self.domains[there.host] != RUNNING:
            raise self.errors.InstanceInvalidState

    def post_live_migration_at_destination(self, _, instance, is_block_migration, host):
        assert instance.task_state == "migrating"
        instance.configure_mock(host=host, power_state=self.domains[host], task_state=None)
        self.bindings[0] = host

    def migrate_instance_start(self, _, instance, move):
        self.tasks_seen.add(instance.task_state)
        self.bindings.sort(key=lambda host: host != move.dest_compute)

    def setup_instance_network_on_host(self, _, instance, host, move):
        self.bindings[0] = host

    def setup_networks_on_host(self, _, instance, host, teardown):
        self.bindings[1:] = [it for it in self.bindings[1:] if it != host]

    def list_ports(self, device_id):
        return {"ports": [{"id": "port"}]}

    def get(self, port):
        return {"bindings": [{"host": host} for host in self.bindings]}

    def delete_port_binding(self, port, host):
        self.bindings.remove(host)


@pytest.mark.parametrize(
    "vm_state, power_state, mended",
    [("active", RUNNING, "active"), ("active", PAUSED, "paused"), ("stopped", RUNNING, "active")],
)
def test_the_record_follows_the_domain_and_takes_its_state(vm_state, power_state, mended):
    cloud = Cloud("a", vm_state, "error", {"b": power_state})
    assert not cloud.mend()
    assert cloud.record() == ("b", mended, "completed", ["b"])
    assert cloud.tasks_seen == {"migrating"}, "Nova's periodic task could have bound the port back"
    assert "Nothing has changed" in cloud.mend()


def test_a_paused_instance_that_has_stayed_is_paused_again():
    cloud = Cloud("a", "error", "running", {"a": PAUSED}, power_state=PAUSED)
    assert not cloud.mend()
    assert cloud.record() == ("a", "paused", "error", ["a"])


@pytest.mark.parametrize(
    "host, vm_state, move, domains",
    [
        ("b", "rescued", "completed", {"b": RUNNING}),
        ("a", "rescued", "error", {"a": RUNNING}),
        ("a", "stopped", "error", {"a": SHUT_OFF}),
        ("a", "active", "running", {"a": RUNNING, "b": PAUSED}),
        ("a", "error", "error", {}),
    ],
)
def test_a_record_that_is_sound_or_in_doubt_is_left_alone(host, vm_state, move, domains):
    cloud = Cloud(host, vm_state, move, domains)
    assert "Nothing has changed" in cloud.mend()
    assert cloud.record() == (host, vm_state, move, [host])


def test_a_port_that_is_bound_back_is_mended_by_a_second_run():
    cloud = Cloud("b", "active", "completed", {"b": RUNNING})
    cloud.bindings = ["a", "c"]
    assert not cloud.mend()
    assert cloud.record() == ("b", "active", "completed", ["b"])
