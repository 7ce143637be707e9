"""What the guide says beyond its commands. They run in order, and begin with the VM on host-b."""

import json
import re
from pathlib import Path

from rig import wait_until

AGENT = "pageferry-agent"

THROTTLE = "tc qdisc replace dev eth0 root tbf burst 256k latency 50ms rate"


def _property(host, name, unit=AGENT):
    return host.run(f"systemctl show --value -p {name} {unit}")


def _status(host):
    return json.loads(host.run("pageferry --json status demo"))


def _listeners(host):
    """The inodes of the agent's four listening sockets."""
    lanes = re.findall(r"ino:(\d+)", host.run("ss -Hlte 'sport = 7420 or sport = 7421'"))
    local = re.findall(r"\.sock (\d+)", host.run("ss -Hlx src '/run/pageferry/*'"))
    assert len(lanes + local) == 4
    return set(lanes + local)


def _assert_thief_fails(host, script, why):
    """Runs the script as the VM `thief`, which must fail and say `why`."""
    host.run(f"cat >/etc/pageferry/vms/thief <<'END'\n{script}\nEND")
    cursor = host.run("journalctl -n 0 --show-cursor").split()[-1]
    host.run("chmod +x /etc/pageferry/vms/thief; systemctl start pageferry-vm@thief || true")
    host.wait_for("systemctl is-failed pageferry-vm@thief")
    host.wait_for(f"journalctl --after-cursor '{cursor}' | grep '{why}'")


def assert_guest_is_well(host, screen="/tmp/demo.screen"):
    def error_counts():
        return re.findall(r"Errors: *(\d+)", host.run(f"cat {screen}"))

    seen = len(error_counts())
    wait_until(lambda: len(error_counts()) > seen + 3, "memtest86+ to report", every=0.5)
    assert set(error_counts()) == {"0"}


def the_guest_finds_no_error(a, b):
    assert_guest_is_well(b)
    assert _property(a, "ActiveState", "pageferry-vm@demo") == "inactive"


def nothing_runs_as_root(a, b):
    for unit, user, capabilities in (
        (AGENT, "pageferry", 1 << 23 | 1 << 9),  # CAP_SYS_NICE and CAP_LINUX_IMMUTABLE.
        ("pageferry-incoming@demo", "pageferry-vm", 0),
    ):
        status = b.run(f"cat /proc/{_property(b, 'MainPID', unit)}/status")
        assert re.search(r"Uid:\s+(\d+)", status)[1] == b.run(f"id -u {user}")
        assert int(re.search(r"CapPrm:\s+(\w+)", status)[1], 16) == capabilities
    for order in ("stop pageferry-incoming@demo", "start pageferry-vm@demo"):
        refusal = b.attempt(f"runuser -u pageferry -- systemctl {order}")
        assert refusal.returncode != 0 and "authentication" in refusal.stdout, refusal.stdout


def no_vm_can_take_the_name_or_open_the_memory_of_another(a, b):
    pid = _property(b, "MainPID", "pageferry-incoming@demo")
    _assert_thief_fails(b, f"#!/bin/sh\nexec 3</proc/{pid}/mem", "Permission denied")
    _assert_thief_fails(b, f"#!/bin/sh\nreadlink -v /proc/{pid}/fd/0", "Permission denied")
    demo = a.run("cat /etc/pageferry/vms/demo")
    for options in ("--name demo", "--name other", "--incoming --name demo"):
        _assert_thief_fails(a, demo.replace("--name demo", options), "nothing shows that")
    # Nor can its own unit boot the VM that has just left.
    a.attempt("systemctl start pageferry-vm@demo")
    a.wait_for("journalctl -u pageferry-vm@demo | grep 'would run twice'")
    a.run("systemctl stop pageferry-vm@demo; systemctl reset-failed")


def a_postcopy_survives_upgrades_kills_and_new_certificates(a, b):
    # By that test the guest's memory has no zeros. The link is quick enough for the handover, and
    # then so slow that postcopy lasts.
    b.wait_for("grep -a 'random pattern' /tmp/demo.screen")
    b.run(f"{THROTTLE} 200mbit")
    b.run("pageferry migrate demo --to host-a --precopy-passes 0 --detach")
    a.wait_for("pageferry --json status demo | grep PHASE_POSTCOPY")
    b.run(f"{THROTTLE} 10mbit")
    agent = _property(a, "MainPID")
    is_realtime = int(a.run("nproc")) >= 8  # As `threads.realtime` is by default.
    assert ("/dev/cpu_dma_latency" in a.run(f"ls -l /proc/{agent}/fd")) == is_realtime
    assert ("FF" in a.run(f"ps -L -o class {agent}")) == is_realtime

    a.run("rm pki/host-a.*; pageferry certs host host-a --dir pki")
    a.run("cat pki/host-a.crt >/etc/pageferry/host.crt")
    assert a.attempt(f"systemctl reload {AGENT}").returncode != 0
    a.run(f"cat pki/host-a.key >/etc/pageferry/host.key; systemctl reload {AGENT}")
    a.wait_for(f"journalctl -u {AGENT} | grep 'certificates replaced'")

    for host in (a, b):
        listeners = _listeners(host)
        for blow in (
            f"apt-get install -y --reinstall /tmp/debs/{AGENT}_*.deb",
            f"systemctl kill --kill-whom=main -s KILL {AGENT}",
            f"systemctl kill --kill-whom=main -s STOP {AGENT}",  # Only the watchdog ends this.
        ):
            pid = _property(host, "MainPID")
            host.run(blow)
            wait_until(lambda: _property(host, "MainPID") not in (pid, "0"), "a new agent")
            host.wait_for("pageferry list --vms | grep demo")
            assert _listeners(host) == listeners

    a.run(f"sed 's/ledger [0-9]*/ledger 0/' /var/lib/dpkg/info/{AGENT}.preinst >other.preinst")
    assert "cannot take over" in a.attempt("sh other.preinst upgrade").stdout

    assert _status(a)["phase"] == "PHASE_POSTCOPY"
    b.run("tc qdisc del dev eth0 root; pageferry status --watch demo")
    assert_guest_is_well(a)
    a.run("sh other.preinst upgrade")


def a_host_that_is_not_listed_can_start_no_vm(a, b):
    sources = "sed -i 's/^sources.*/sources = [{}]/' /etc/pageferry/agent.toml"
    b.run(f"{sources.format('')}; systemctl restart {AGENT}")
    assert "migration.sources" in a.attempt("pageferry migrate demo --to host-b").stdout
    b.run(sources.format('"host-a"'))


def a_new_address_replaces_the_sockets_that_were_kept(a, b):
    b.run("""sed -i 's/^#listen.*/listen = "host-b"/' /etc/pageferry/agent.toml""")
    b.run(f"systemctl restart {AGENT}")
    assert _property(b, "NFileDescriptorStore") == "4"
    a.run("pageferry migrate demo --to host-b")


def the_agent_comes_back_after_a_user_could_not_be_looked_up(a, b):
    b.run("""sed -i 's/^#api_users.*/api_users = ["alice"]/' /etc/pageferry/agent.toml""")
    b.run(f"systemctl kill --kill-whom=main -s KILL {AGENT}")
    b.wait_for(f"journalctl -u {AGENT} | grep 'is no user here'")
    b.run("useradd alice")
    b.wait_for("pageferry list --vms | grep demo")


def a_vm_can_move_after_many_cancels(a, b):
    for _ in range(7):
        b.run("pageferry migrate demo --to host-a --precopy-passes 1000000 --detach")
        wait_until(lambda: _status(b)["phase"] == "PHASE_PRECOPY", "precopy")
        b.run("pageferry cancel demo")
        a.wait_for("! systemctl is-active pageferry-incoming@demo")


def a_shutdown_waits_for_postcopy_even_if_the_agent_dies(a, b):
    b.wait_for("grep -a 'random pattern' /tmp/demo.screen")
    throttle = "tc qdisc replace dev eth0 root tbf burst 256k latency 50ms rate"
    b.run(f"{throttle} 200mbit")
    b.run("pageferry migrate demo --to host-a --precopy-passes 0 --detach")
    a.wait_for("pageferry --json status demo | grep PHASE_POSTCOPY")
    b.run(f"{throttle} 10mbit")
    agent = _property(b, "MainPID")
    b.attempt("systemctl poweroff")
    b.wait_for("journalctl -u pageferry-shutdown | grep PHASE_POSTCOPY")
    b.run(f"kill -KILL {agent}")
    b.wait_for("""journalctl -u pageferry-shutdown | grep '"ready"'""")
    assert _status(a)["phase"] == "PHASE_POSTCOPY"
    b.attempt("tc qdisc del dev eth0 root")
    wait_until(lambda: not Path(f"/proc/{b.pid}").exists(), "host-b to go")
    assert _status(a)["outcome"] == "OUTCOME_COMPLETED"
    assert_guest_is_well(a)


def the_library_the_manuals_and_the_completion_work(a, b):
    a.run(
        """
        apt-get install -y --no-install-recommends \
            gcc libc6-dev man-db pkg-config /tmp/debs/libpageferry-dev_*.deb
        echo '#include <pageferry.h>
              int main(void) { return pageferry_attach(0) != 0; }' >vmm.c
        gcc vmm.c $(pkg-config --cflags --libs pageferry) && ./a.out
        man pageferry | grep -e --precopy-passes
        man pageferry-agent | grep -e --check-config
        """
    )
    for typed, completed in (("rollout pa", "pause"), ("--socket x migrate d", "demo")):
        script = f"""
            . /usr/share/bash-completion/completions/pageferry
            COMP_WORDS=(pageferry {typed}) COMP_CWORD={len(typed.split())}
            _pageferry && echo "${{COMPREPLY[@]}}"
            """
        assert b.run(script) == completed


def the_planner_runs_and_reloads(a, b):
    a.run(
        """
        apt-get install -y /tmp/debs/pageferry-planner_*.deb
        pageferry certs planner east --dir pki
        pageferry certs ca --dir etcd; pageferry certs host client --dir etcd
        give() { install -D -m 640 -g pageferry-planner "$1" "/etc/pageferry/$2"; }
        for end in crt key; do give pki/east.planner.$end planner.$end; done
        for file in etcd/ca.crt etcd/client.*; do give $file $file; done
        sed -i -E 's/^#(cell|members)/\\1/' /etc/pageferry/planner.toml
        test "$(systemctl is-active pageferry-planner)" = inactive
        systemctl enable --now pageferry-planner
        systemctl reload pageferry-planner
        """
    )
    a.wait_for("journalctl -u pageferry-planner | grep 'certificates replaced'")
    assert _property(a, "NRestarts", "pageferry-planner") == "0"


def removing_the_packages_stops_the_daemons(a, b):
    a.run("apt-get purge -y 'pageferry*' 'libpageferry*'")
    for unit in (AGENT, "pageferry-planner"):
        assert _property(a, "MainPID", unit) == "0"


CLAIMS = [
    the_guest_finds_no_error,
    nothing_runs_as_root,
    no_vm_can_take_the_name_or_open_the_memory_of_another,
    a_postcopy_survives_upgrades_kills_and_new_certificates,
    a_host_that_is_not_listed_can_start_no_vm,
    a_new_address_replaces_the_sockets_that_were_kept,
    the_agent_comes_back_after_a_user_could_not_be_looked_up,
    a_vm_can_move_after_many_cancels,
    the_library_the_manuals_and_the_completion_work,
    a_shutdown_waits_for_postcopy_even_if_the_agent_dies,
    the_planner_runs_and_reloads,
    removing_the_packages_stops_the_daemons,
]
