"""What `pageferry report` knows on either host, and what it keeps over a restart."""

from rig import wait_until
from support import move, spec
from support.staging import SMALL_STORM, Staged, restart


def recording(host, migration_id):
    return host.api.call("GetReport", id_or_vm=migration_id).recording


def page(host, migration_id):
    result = host.cli("report", migration_id, "--output", "-")
    assert result.returncode == 0, result.stderr
    return result.stdout


def test_both_hosts_tell_of_a_cut_and_of_the_vcpus_and_still_do_after_a_restart(rig, a, b):
    with Staged(rig, a, b, SMALL_STORM) as staged:
        staged.reach("postcopy").relay.cut()
        for host in (a, b):
            wait_until(lambda: any(c.recovered for c in recording(host, staged.id).cuts), "a cut")
        assert "postcopy" in page(b, staged.id)
        wait_until(lambda: recording(b, staged.id).facts.source.round_trip_ns, "the source's facts")
        staged.assert_moves()
        pages = {host: page(host, staged.id) for host in (a, b)}

    faults = b.status(staged.id).faults.count
    for host in (a, b):
        host.kill()
        host.start()
        assert page(host, staged.id) == pages[host]
        assert "recovered" in pages[host] and "floor" in pages[host] and "vcpu" in pages[host]

        known = recording(host, staged.id)
        assert {cut.kind for cut in known.cuts} == {"urgent", "bulk"}
        assert known.facts.source.link_bytes_per_s == 25e9 / 8
        assert sum(bucket.count for bucket in known.facts.destination.fault_times) == faults > 0
        assert known.after_pause[-1].transferred_bytes == host.status(staged.id).transferred_bytes
    assert recording(a, staged.id).facts.destination == recording(b, staged.id).facts.destination


def test_a_report_knows_a_round_trip_however_long(rig, a, b):
    vm = rig.vm(spec("1MiB", "4KiB"))
    move(vm, a, b, over=rig.link(b, delay_us=60_000), precopy_passes=1)
    assert recording(a, vm.name).facts.source.round_trip_ns >= 120e6


def test_a_report_goes_on_where_a_killed_agent_left_it(rig, a, b):
    with Staged(rig, a, b, SMALL_STORM) as staged:
        staged.reach("postcopy")
        file = b.config["state_dir"] / f"{staged.id}.recording"
        wait_until(lambda: file.exists() and b"vcpu" in file.read_bytes(), "a stall to be saved")
        before = recording(b, staged.id)
        b.kill()
        restart(b)
        staged.assert_moves()
        assert "agent restarted" in page(b, staged.id)

    after = recording(b, staged.id)
    assert after.before_pause == before.before_pause
    assert [cut.kind for cut in after.cuts].count("restart") == 1
    assert after.after_pause[-1].transferred_bytes > b.status(staged.id).transferred_bytes


def test_a_migration_whose_recording_is_damaged_still_has_a_page(rig, a, b):
    vm = rig.vm(spec("16MiB"))
    move(vm, a, b)
    a.stop()
    (file,) = a.config["state_dir"].glob("*.recording")
    file.write_bytes(file.read_bytes()[:-1])
    a.start()
    assert "no recording" in page(a, vm.name) and "completed" in page(a, vm.name)

    output = rig.directory / "report.html"
    assert b.cli("report", vm.name, "-o", output).returncode == 0
    assert output.read_text() == page(b, vm.name)
    assert b.cli("report", vm.name, "-o", output / "impossible").returncode == 1
    assert b.cli("report", "unknown").returncode == 4
