"""Nova places and we fence: real planners and agents, with stand-ins for Nova and its domains."""

import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from rig import wait_until
from support.fleet.fake_nova import DOMAIN, HOST, SECRET, TASK, FakeNova, recorded
from support.fleets import (
    CELL,
    ROLLOUT,
    await_grant,
    fail_over,
    fake_domain,
    happens,
    patch,
    refusal,
    start_fleet,
    status,
)

pytestmark = pytest.mark.heavy
POWERED_OFF = {"OS-EXT-STS:power_state": 4}
STOPPED = POWERED_OFF | {"status": "SHUTOFF"}


class Cloud:
    """Hosts a and b, and one instance on a. Their own way to move a domain only leaves a trace."""

    def __init__(self, rig, nova):
        self.rig, self.nova, self.trace = rig, nova, rig.directory / "behind-its-back"
        own_way = {"libvirt.migrate_command": ["touch", str(self.trace)]}
        configs = {name: {"libvirt.run_dir": self.run_dir(name)} | own_way for name in "ab"}
        for name in "ab":
            nova.add_host(name)
        # It takes up the first page of Nova's list.
        nova.add_server("stopped", "a", status="SHUTOFF", **POWERED_OFF)
        self.instance = nova.add_server("instance-1", "a")
        self.plane, self.a, self.b = start_fleet(rig, {"a": [], "b": []}, **configs)
        fake_domain(rig, self.run_dir("a"), "instance-1")
        for planner in self.plane.planners[CELL]:
            with planner.config_file.open("a") as file:
                print(f'\nnova.credential = "{nova.credential(rig.directory)}"', file=file)
        fail_over(self.plane)
        self.plane.await_hosts(2)
        wait_until(lambda: self.plane.hosts()["a"]["vms"], "the domain", every=0.2)

    def run_dir(self, host):
        return self.rig.directory / f"libvirt-of-{host}"

    def await_move(self):
        wait_until(self.nova.moving, "Nova to be asked", every=0.1)

    def move_domain(self, to):
        server = self.nova.servers[self.instance]
        assert self.nova.services[server[HOST]]["status"] == "disabled"
        fake_domain(self.rig, self.run_dir(to), server[DOMAIN])
        (self.run_dir(server[HOST]) / f"{server[DOMAIN]}.xml").unlink()

    def await_service(self, host, state):
        wait_until(lambda: self.nova.services[host]["status"] == state, state, every=0.1)

    def await_drain_saying(self, words):
        def says():
            return words in self.plane.cli("drain", "a", "--detach").stdout

        wait_until(says, f"the drain to say {words}", every=0.3)


@pytest.fixture
def cloud(rig):
    with FakeNova() as nova:
        yield (cloud := Cloud(rig, nova))
        assert not cloud.trace.exists()
        for planner in cloud.plane.planners[CELL]:
            assert not any(it in planner.log.read_text() for it in (SECRET[-4:], nova.token))


def test_a_drain_has_nova_empty_the_host_and_waits_until_nova_has_finished(cloud):
    nova, plane = cloud.nova, cloud.plane
    assert "Nova's choice" in plane.cli("drain", "a", "--dry-run").stdout
    assert not nova.changes

    nova.spoilt = {"PUT": (403, {"forbidden": {"message": "Policy does not allow it"}})}
    cloud.await_drain_saying("403 Policy does not allow it")
    assert not nova.changes
    nova.rules, nova.token, nova.spoilt = [{"service": "compute"}], "the-first-has-expired", {}
    cloud.await_drain_saying("has access rules")
    assert not nova.moving()
    nova.rules, nova.token = None, "so-has-the-second"
    cloud.await_move()
    cloud.await_drain_saying("; Nova is moving instance-1.")
    nova.end_move(cloud.instance)
    cloud.await_drain_saying("No valid host was found.")

    cloud.await_move()
    assert "still has VMs" in refusal(cloud.a)
    cloud.move_domain(to="b")
    # A proxy's 404 does not mean that the instance has been deleted.
    nova.spoilt = {f"GET .*{cloud.instance}$": (404, b"<html>")}
    cloud.await_drain_saying("404")
    nova.spoilt = {}
    fail_over(plane)
    cloud.await_drain_saying("draining (Nova has yet to finish the move of instance-1)")
    assert "Nova" in refusal(cloud.a)
    nova.end_move(cloud.instance, at="b")
    assert plane.cli("drain", "a").returncode == 0
    patch(cloud.a)
    assert nova.services["a"]["status"] == "disabled"
    plane.ask("uncordon", "a")
    cloud.await_service("a", "enabled")


def test_a_rollout_gives_each_host_back_to_nova(cloud):
    cloud.plane.ask(*ROLLOUT, "--detach")
    await_grant(cloud.b)
    assert cloud.nova.services["b"]["status"] == "disabled"
    patch(cloud.b)
    cloud.await_move()
    assert cloud.nova.services["b"]["status"] == "enabled"
    cloud.move_domain(to="b")
    cloud.nova.end_move(cloud.instance, at="b")
    patch(cloud.a)
    cloud.await_service("a", "enabled")
    wait_until(
        lambda: status(cloud.plane)["rollout"]["state"] == "STATE_DONE", "the end", every=0.2
    )
    assert int(status(cloud.plane)["rollout"]["moves_completed"]) == 1


@pytest.mark.parametrize("failed_calls", [1, 4])
def test_the_empty_list_of_a_failing_cell_does_not_grant_a_reboot(cloud, failed_calls):
    nova, paths, failures = cloud.nova, [], []
    unfinished = nova.add_server("instance-2", "b")

    def fails_at_the_third_list(path, query):
        paths.append(path + "?marker" * ("marker" in query))
        if not failures and paths.count("/v2.1/servers/detail") == 3:
            failures.extend(range(len(paths), len(paths) + failed_calls))
        return len(paths) in failures

    nova.is_cell_down = fails_at_the_third_list
    cloud.plane.ask("drain", "b", "--detach")
    wait_until(lambda: failures, "the cell to fail", every=0.05)

    def has_polled_again():
        assert "Nova" in refusal(cloud.b)
        return paths[failures[-1] :].count("/v2.1/os-migrations") > 2

    wait_until(has_polled_again, "two more looks at Nova", every=0.1)
    del nova.servers[unfinished]
    await_grant(cloud.b)


def test_no_reboot_is_granted_while_a_tenant_could_lose_something_by_it(cloud):
    nova = cloud.nova
    assert cloud.plane.cli("drain", "b").returncode == 0

    def await_refusal(words):
        wait_until(lambda: words in refusal(cloud.b), words, every=0.1)

    suspended = nova.add_server("instance-2", "b", status="SUSPENDED", **POWERED_OFF)
    await_refusal("would lose its memory")
    nova.lock_server(suspended, by="owner")
    await_refusal("would lose its memory")
    with nova.lock:
        deleted = nova.add_server("instance-3", "b", status="SOFT_DELETED", **POWERED_OFF)
        nova.lock_server(suspended, by="admin")
    await_refusal("would delete it for good")

    with nova.lock:
        resized = nova.add_server("instance-4", "elsewhere", status="VERIFY_RESIZE")
        (move,) = recorded("completed migration")["migrations"]
        move |= dict(source_compute="b", dest_compute="elsewhere")
        resize = move | dict(instance_uuid=resized, migration_type="resize", status="finished")
        nova.migrations += [move] * 100 + [resize]
        del nova.servers[deleted]
    await_refusal("confirm or revert its resize")
    with nova.lock:
        resize["status"] = "reverted"
        nova.servers[resized] |= {"status": "REVERT_RESIZE", TASK: "resize_reverting"}
    await_refusal(f"Nova is moving {resized} to it")
    nova.servers[resized] |= {"status": "ACTIVE", TASK: None}
    await_grant(cloud.b)

    nova.spoilt = {".": (503, b"")}
    await_refusal("503")


def test_a_task_that_begins_after_an_errand_has_listed_its_instance_holds_the_reboot(cloud):
    nova, stopped = cloud.nova, cloud.nova.add_server("instance-2", "b", **STOPPED)
    cloud.plane.ask("drain", "b", "--detach")
    await_grant(cloud.b)

    # Nova holds each errand at its list of migrations, which comes before that of the instances.
    (move,) = recorded("completed migration")["migrations"]
    nova.migrations.append(move | dict(source_compute="b"))
    held, may_go_on = threading.Semaphore(0), threading.Semaphore(0)

    def hold_errands(path):
        if path.endswith("os-migrations"):
            held.release()
            may_go_on.acquire()

    nova.delay = hold_errands
    held.acquire()
    assert cloud.b.ask("pre-reboot")[0] != 200
    for _ in ("the errand from before that request", "the one that answers it"):
        may_go_on.release()
        held.acquire()
    nova.servers[stopped][TASK] = "image_snapshot"
    assert cloud.b.ask("pre-reboot")[0] != 200

    nova.delay = lambda path: None
    may_go_on.release()
    assert "SHUTOFF with a task" in refusal(cloud.b)
    nova.servers[stopped][TASK] = None
    await_grant(cloud.b)


def test_an_instance_that_is_soft_deleted_under_a_grant_is_locked_until_the_reboot(cloud):
    nova, plane = cloud.nova, cloud.plane
    deleted, kept, owned, twice = (nova.add_server(f"db{n}", "b", **STOPPED) for n in range(4))
    plane.ask(*ROLLOUT, "--detach")
    await_grant(cloud.b)
    with nova.lock:
        nova.lock_server(owned, by="owner")
        for its_id in (deleted, owned, twice):
            nova.servers[its_id]["status"] = "SOFT_DELETED"
    wait_until(lambda: {deleted, twice} <= set(nova.lockers), "the locks", every=0.1)
    nova.lock_server(twice, by="admin")
    fail_over(plane)
    await_grant(cloud.b)
    assert nova.lockers == {deleted: "admin", owned: "owner", twice: "admin"}
    assert not nova.servers[kept]["locked"]

    patch(cloud.b)
    cloud.await_service("b", "enabled")
    assert nova.lockers == {owned: "owner", twice: "admin"}


def test_a_drain_fails_if_nova_keeps_the_record_of_an_instance_that_has_left(cloud):
    nova, plane = cloud.nova, cloud.plane
    plane.ask("drain", "a", "--detach")
    cloud.await_move()
    cloud.move_domain(to="b")
    with nova.lock:
        nova.end_move(cloud.instance)
        nova.servers[cloud.instance]["OS-EXT-STS:power_state"] = 0
    drain = plane.cli("drain", "a")
    assert drain.returncode == 13 and "instance-1 on a, but it is on b" in drain.stdout
    assert "instance-1 on a, but it is on b" in refusal(cloud.a)


def test_no_move_begins_in_nova_once_the_end_of_its_drain_has_been_answered(cloud):
    nova, plane, answer = cloud.nova, cloud.plane, cloud.nova.answer

    def hold_next(call):
        is_held, may_go = threading.Event(), threading.Event()

        def holding(method, path, *rest):
            if (method, path) == call:
                is_held.set()
                may_go.wait()
            return answer(method, path, *rest)

        nova.answer = holding
        plane.ask("drain", "a", "--detach")
        wait_until(is_held.is_set, "the call", every=0.05)
        return may_go

    may_go = hold_next(("GET", f"/v2.1/servers/{cloud.instance}"))
    try:
        plane.ask("uncordon", "a")
    finally:
        may_go.set()
    cloud.await_service("a", "enabled")
    assert not nova.moving()

    may_go = hold_next(("POST", f"/v2.1/servers/{cloud.instance}/action"))
    with ThreadPoolExecutor() as threads:
        uncordon = threads.submit(plane.ask, "uncordon", "a")
        was_answered = happens(uncordon.done, 2)
        may_go.set()
        uncordon.result()
    assert not was_answered and nova.moving()


def test_a_move_is_not_asked_for_again_under_a_token_with_access_rules(cloud):
    nova = cloud.nova

    def revoke():
        nova.rules, nova.token, nova.spoilt = [{"service": "compute"}], "another", {}
        return 401, recorded("expired token")

    nova.spoilt = {"POST .*/action": revoke}
    cloud.await_drain_saying("has access rules")
    assert not nova.moving()


def test_an_instance_waits_while_one_that_must_stay_apart_from_it_moves(cloud):
    nova = cloud.nova
    nova.servers[cloud.instance]["server_groups"] = ["anti-affinity:1"]
    partner = nova.add_server("instance-2", "elsewhere", server_groups=["anti-affinity:1"])
    nova.start_move(partner)

    def waits():
        assert nova.moving() == [partner]
        return f"{partner}, of its server group" in cloud.plane.cli("drain", "a", "--detach").stdout

    wait_until(waits, "the drain to name the other", every=0.3)
    nova.end_move(partner, at="a third")
    wait_until(lambda: nova.moving() == [cloud.instance], "its own move", every=0.1)


def test_a_host_that_an_operator_has_disabled_in_nova_stays_so(cloud):
    nova, plane = cloud.nova, cloud.plane
    nova.services["a"] |= dict(status="disabled", disabled_reason="bad DIMM")
    nova.services["b"] |= dict(
        status="disabled", disabled_reason="AUTO: Connection to libvirt lost"
    )
    for name in "ab":
        plane.ask("cordon", name)
    wait_until(lambda: "pageferry" in nova.services["b"]["disabled_reason"], "a cordon", every=0.1)
    for name in "ab":
        plane.ask("uncordon", name)
    cloud.await_service("b", "enabled")
    assert nova.services["a"]["disabled_reason"] == "bad DIMM" and not nova.moving()


def test_a_planner_does_not_start_with_a_credential_that_it_cannot_use(cloud):
    file = cloud.nova.credential(cloud.rig.directory, secret="")
    command = [cloud.rig.programs / "pageferry-planner", "--check-config", "--config"]
    command.append(cloud.plane.planners[CELL][0].config_file)
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 2 and f"{file} must be JSON" in done.stdout + done.stderr


def test_any_planner_has_nova_force_complete_only_the_callers_own_moves(cloud):
    nova = cloud.nova

    def order(machine, instance=cloud.instance):
        command = [cloud.rig.programs / "ask-planner", "--config", machine.host.config_file]
        command += ["nova/force-complete", instance]
        return subprocess.run(command, capture_output=True, text=True)

    def refusal_of(*arguments):
        done = order(*arguments)
        assert done.returncode == 1 and not nova.changes
        return done.stderr

    cloud.plane.etcd[0].kill()
    cloud.plane.planners[CELL][0].kill()
    assert "no running migration" in refusal_of(cloud.a)
    nova.start_move(cloud.instance)
    assert "from a name in this host's certificate" in refusal_of(cloud.b)
    assert "could not be found" in refusal_of(cloud.a, cloud.instance[::-1])
    for spoilt, words in [
        ({"GET": (502, b"<html>")}, "502 Bad Gateway"),
        ({"GET": (200, b"<html>")}, "not JSON"),
        ({"GET": (406, recorded("unknown version"))}, "406 Version 2.999 is not supported"),
        ({"GET": (200, {})}, "has no migrations"),
        ({"action": (409, recorded("late force-complete"))}, "invalid state for 'force_complete'"),
        ({"GET": (401, {}), "tokens": (201, [1])}, "Set region or interface"),
        ({".": (401, recorded("expired token"))}, "Keystone answered 401"),
    ]:
        nova.spoilt = spoilt
        assert words in refusal_of(cloud.a)

    nova.spoilt, nova.token = {}, "the-first-has-expired"
    nova.url = nova.url.replace("127.0.0.1", "[::ffff:7f00:1]")  # An IPv6 address with letters.
    nova.credential(cloud.rig.directory)
    assert order(cloud.a).returncode == 0
    action = f"/v2.1/servers/{cloud.instance}/migrations/7/action"
    assert nova.changes == [(action, {"force_complete": None})]
