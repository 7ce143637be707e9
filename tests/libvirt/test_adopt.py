"""`pageferry adopt`, on a host whose /usr/bin, /etc, /run and packages are its own."""

import itertools
import json
import shlex
import shutil
import signal
import uuid
from pathlib import Path

import pytest
import support.libvirt.adopt
import tomllib
from rig import wait_until
from rig.process import Process
from support import is_stopped, shims
from support.libvirt.adopt import (
    AGENT_TOML,
    AS_NOBODY,
    EMULATOR,
    PACKAGING,
    QEMU,
    QEMU_CONF,
    OwnHost,
    sample_config,
)

host = support.libvirt.adopt.host
NOVA_CONF = "/etc/nova/nova.conf"
DEFAULT_DEVICES = ["/dev/" + name for name in "null full zero random urandom ptmx kvm".split()]


@pytest.mark.parametrize(
    "bus, controller, stops",
    [
        ("scsi", "<controller type='scsi' index='0' model='lsilogic'/>", True),
        ("scsi", "<controller type='scsi' index='1' model='lsilogic'/>", False),
        ("scsi", "<controller type='scsi' index='0' model='virtio-scsi'/>", False),
        ("usb", "<controller type='usb' index='0' model='piix3-uhci'/>", True),
        ("usb", "<controller type='usb' index='0' model='qemu-xhci'/>", False),
        ("virtio", "<controller type='usb' index='0' model='piix3-uhci'/>", False),
    ],
)
def test_it_waits_for_a_choice_if_a_domain_would_stop_moving(host, bus, controller, stops):
    host.run("mkdir /etc/libvirt/qemu")
    devices = f"<disk><target bus='{bus}'/><address controller='0' bus='0'/></disk>{controller}"
    host.write("/etc/libvirt/qemu/old.xml", f"<domain><devices>{devices}</devices></domain>")
    said = host.attempt("pageferry adopt")
    assert ("old would stop moving" in said.stdout) == stops
    assert (said.returncode, host.is_adopted()) == ((5, False) if stops else (0, True))
    host.run("pageferry adopt --yes")
    assert host.is_adopted()


def test_it_says_what_it_will_do_can_be_run_twice_and_be_undone(host):
    before = host.state()
    steps = json.loads(host.run("pageferry --json adopt --dry-run"))["steps"]
    assert host.state() == before and not host.read("/run/restarts")

    said = host.run("pageferry adopt")
    assert len(steps) == 7 and all(step in said for step in steps)
    assert "allow-cleartext-fallback" in said
    assert host.is_adopted()
    host.assert_qemu_works()
    assert tomllib.loads(host.read(AGENT_TOML))["local"]["vmm_users"] == ["nobody", "daemon"]
    devices = tomllib.loads(host.read(QEMU_CONF))["cgroup_device_acl"]
    assert devices == [*DEFAULT_DEVICES, "/dev/userfaultfd"]
    assert host.run("ls /etc/pageferry") == "agent.toml\n", "clear text must not be allowed"

    adopted = host.state()
    assert "nothing to do" in host.run("pageferry adopt")
    assert host.state() == adopted
    assert host.read("/run/restarts") == "try-restart pageferry-agent\ntry-restart libvirtd\n"

    host.run("pageferry adopt --undo")
    assert host.state() == before
    assert "nothing to do" in host.run("pageferry adopt --undo")


def test_upgrades_keep_the_host_adopted(host):
    host.run("pageferry adopt")
    host.upgrade_qemu()
    host.install_pageferry("2")
    assert host.is_adopted()
    host.assert_qemu_works()
    host.run("pageferry adopt --undo")
    host.assert_qemu_works()


@pytest.mark.parametrize("how", ["remove", "purge", "with a broken configuration"])
def test_qemu_outlives_the_package(host, how):
    before = host.state()
    host.run("pageferry adopt")
    host.upgrade_qemu()
    if how == "with a broken configuration":
        host.write(AGENT_TOML, "[")
        host.write("/usr/bin/systemctl", "#!/bin/sh\nexit 1\n", 0o755)
        host.run("dpkg --purge pageferry-libvirt")
    else:
        host.run(f"dpkg --{how} pageferry-libvirt")
    assert not host.is_adopted() and host.state()[0] == before[0]
    host.upgrade_qemu()
    host.assert_qemu_works()


@pytest.mark.parametrize("then", ["", "--undo"], ids=["adopt", "undo"])
@pytest.mark.parametrize("first", ["", "--undo"], ids=["adopting", "undoing"])
def test_qemu_works_wherever_it_is_killed_and_through_an_upgrade_then(rig, host, first, then):
    ends = {"--undo": host.state()}
    host.run("pageferry adopt")
    ends[""] = host.state()
    for step in itertools.count():
        host.run("pageferry adopt" if first else "pageferry adopt --undo")
        host.write("/run/restarts", "")
        killer = shlex.join(shims.preloading(rig, "kill_at_change.c", KILL_AT=step))
        if host.attempt(f"{killer} pageferry adopt {first}").returncode == 0:
            break
        for _ in "before", "after":
            host.assert_qemu_works()
            assert host.run(f"{EMULATOR} -version") == f"{host.version} -version\n"
            host.upgrade_qemu()
        host.run(f"pageferry adopt {then}")
        host.assert_qemu_works()
        assert host.state() == ends[then], step
        if first == then:
            assert {"pageferry-agent", "libvirtd"} < set(host.read("/run/restarts").split()), step
    assert step >= 10


def test_it_takes_over_from_the_same_done_by_hand(host):
    host.write(AGENT_TOML, 'local.vmm_users = ["nobody"]\n')
    host.write(QEMU_CONF, AS_NOBODY + "cgroup_device_acl = ['/dev/userfaultfd']\n")
    before = host.state()
    host.run(f"dpkg-divert --local --rename --divert {QEMU}.distrib --add {QEMU}")
    host.run(f"ln -s {QEMU}.distrib /etc/pageferry/qemu; ln -s pageferry-qemu {QEMU}")
    assert "nothing to do" in host.run("pageferry adopt")
    host.run("pageferry adopt --undo")
    assert host.state() == before


AGENT_TOMLS = {
    "empty": "",
    "no last newline": "[local]",
    "odd spacing": "\t[ local ]  # [x]\n  vmm_users\t=[ 'daemon' , ]# é [\n[threads]\nhashing=2",
    "over lines": '[local]\nvmm_users = [ # who\n  "daemon", # ]\n]\n[threads]\ncpus = "" # any\n',
    "an empty list": '#vmm_users = ["nobody"]\n[local]\n"vmm_users" = []\n',
    "dotted": 'local.api_users = ["daemon"]\nthreads.hashing = 2\n',
    "inline": 'local = { api_users = ["daemon"], vmm_users = ["daemon"] }\n',
    "a byte order mark": "\ufefflocal.vmm_users = []\n",
    "text like settings": "[launcher]\ncommand = ['''\n[local]\nvmm_users = []\n''']\n",
}


@pytest.mark.parametrize("newline", ["\n", "\r\n"], ids=["LF", "CRLF"])
def test_the_agents_file_is_edited_without_loss(host, newline):
    host.write(NOVA_CONF, "[compute]\ncpu_dedicated_set = 4-15\n")
    for name, text in AGENT_TOMLS.items():
        host.write(AGENT_TOML, text := text.replace("\n", newline))
        wanted = tomllib.loads(text.lstrip("\ufeff"))
        wanted.setdefault("local", {}).setdefault("vmm_users", []).insert(0, "nobody")
        wanted.setdefault("threads", {})["cpus"] = "0-3"
        host.run("pageferry adopt")
        edited = host.read(AGENT_TOML)
        assert tomllib.loads(edited.lstrip("\ufeff")) == wanted, name
        assert "\r" not in text or edited.count("\n") == edited.count("\r\n"), name
        assert "nothing to do" in host.run("pageferry adopt"), name
        host.run("pageferry adopt --undo")
        assert host.read(AGENT_TOML) == text, name


QEMU_CONFS = {
    '#cgroup_device_acl = [\n#  "/dev/userfaultfd"\n#]\nuser="+65534"': DEFAULT_DEVICES,
    "  cgroup_device_acl\t=[\n\t'/dev/a#]' ,\n\"/dev/b\"\n]  # it's ours\nuser = 'nobody'\n": [
        "/dev/a#]",
        "/dev/b",
    ],
    'user = "nobody" # "/dev/userfaultfd"\ncgroup_device_acl = [ ]\n': [],
}


@pytest.mark.parametrize("newline", ["\n", "\r\n"], ids=["LF", "CRLF"])
def test_libvirts_file_is_edited_without_loss(host, newline):
    for text, devices in QEMU_CONFS.items():
        host.write(QEMU_CONF, text := text.replace("\n", newline), 0o600)
        host.run("pageferry adopt")
        edited = tomllib.loads(host.read(QEMU_CONF))
        assert sorted(edited["cgroup_device_acl"]) == sorted([*devices, "/dev/userfaultfd"])
        assert tomllib.loads(host.read(AGENT_TOML))["local"]["vmm_users"][0] in ("nobody", "65534")
        assert host.run(f"stat -c %a {QEMU_CONF}") == "600\n"
        host.run("pageferry adopt --undo")
        assert host.read(QEMU_CONF) == text


def test_undoing_keeps_later_changes_and_a_linked_file_stays_linked(host):
    host.run(f"mv {AGENT_TOML} /etc/managed.toml; ln -s ../managed.toml {AGENT_TOML}")
    host.run("pageferry adopt")
    host.write("/etc/managed.toml", host.read(AGENT_TOML).replace('"daemon"]', '"daemon", "bin"]'))
    host.run(f"pageferry adopt --undo; test -L {AGENT_TOML}")
    assert host.read(AGENT_TOML) == sample_config().replace('"daemon"]', '"daemon", "bin"]')


def domain_on_pageferry(rig):
    program = shutil.copy("/bin/sleep", rig.directory / "libpageferry-qemu.so")
    domain = rig.adopt(Process([program, "300"], rig.directory / "domain.log"))
    wait_until(lambda: "libpageferry" in Path(f"/proc/{domain.pid}/maps").read_text(), "its start")
    return domain


def test_undoing_leaves_what_a_running_domain_needs(rig, host):
    host.run("pageferry adopt; mkdir -p /run/libvirt/qemu")
    _, *files = host.state()
    domain = domain_on_pageferry(rig)
    host.write("/run/libvirt/qemu/db1.pid", str(domain.pid))
    assert "still run on pageferry" in host.run("pageferry adopt --undo")
    assert not host.is_adopted() and list(host.state()[1:]) == files
    domain.kill()
    host.run("pageferry adopt --undo")
    assert host.read(QEMU_CONF) == AS_NOBODY


def test_libvirtd_is_not_restarted_under_a_migration(host):
    host.run("mkdir -p /run/libvirt/qemu")
    job = "<domstatus>\n  <job type='none' async='migration out' phase='perform3'/>\n</domstatus>"
    host.write("/run/libvirt/qemu/db1.xml", job)
    refused = host.attempt("pageferry adopt")
    assert refused.returncode != 0 and "would end the migration of db1" in refused.stderr
    assert "libvirtd" not in host.read("/run/restarts") and not host.is_adopted()

    host.write("/run/libvirt/qemu/db1.xml", "<domstatus/>")
    host.run("pageferry adopt")
    assert "libvirtd" in host.read("/run/restarts") and host.is_adopted()


# It has its pid file as libvirtd does, and begins a migration as soon as it is asked to.
LIBVIRTD = """
import fcntl, os, signal
os.chdir("/run/libvirt/qemu")
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
fcntl.lockf(file := open("driver.pid", "w"), fcntl.LOCK_EX)
print(os.getpid(), file=file, flush=True)
signal.sigwait([signal.SIGUSR1])
open("db1.xml", "w").write("<job async='migration out'/>")
signal.pause()
"""


def start_libvirtd(rig, host):
    host.run("mkdir -p /run/libvirt/qemu")
    host.write("/run/libvirt/qemu/driver.pid", "")
    command = [*host.wrapper, "python3", "-c", LIBVIRTD]
    daemon = rig.adopt(Process(command, rig.directory / "libvirtd.log"))
    wait_until(lambda: host.read("/run/libvirt/qemu/driver.pid"), "libvirtd")
    return daemon


# It names the daemon as the main process of its unit, and takes until /run/go to restart that.
SLOW_SYSTEMCTL = """#!/bin/sh
case $* in
  show*" libvirtd") cat /run/libvirt/qemu/driver.pid ;;
  *restart" libvirtd")
    touch /run/asked; until [ -e /run/go ]; do sleep .1; done; echo "$*" >>/run/restarts ;;
esac
"""


def adopt_beside_libvirtd(rig, host):
    """Returns the daemon, and `adopt` once that is reading the status file of a domain."""
    daemon = start_libvirtd(rig, host)
    host.write("/usr/bin/systemctl", SLOW_SYSTEMCTL, 0o755)
    host.run("mkfifo /run/libvirt/qemu/db2.xml")
    command = [*host.wrapper, rig.programs / "pageferry", "adopt"]
    adopting = rig.adopt(Process(command, rig.directory / "adopt.log"))
    status = open(host.root / "run/libvirt/qemu/db2.xml", "w")
    wait_until(lambda: is_stopped(daemon), "libvirtd to stand still")
    daemon.signal(signal.SIGUSR1)
    return daemon, adopting, status


@pytest.mark.parametrize("adopt", ["lives", "is killed"])
def test_no_migration_begins_between_the_look_for_one_and_a_slow_restart(rig, host, adopt):
    daemon, adopting, status = adopt_beside_libvirtd(rig, host)
    move = host.root / "run/libvirt/qemu/db1.xml"
    try:
        status.close()
        wait_until((host.root / "run/asked").exists, "the restart")
        if adopt == "is killed":
            adopting.kill()
        wait_until(lambda: move.exists() or not daemon.alive, "libvirtd to wake")
        assert not move.exists()
    finally:
        host.write("/run/go", "")
    wait_until(lambda: "restart libvirtd" in host.read("/run/restarts"), "a new libvirtd")
    assert adopt == "is killed" or adopting.wait() == 0


@pytest.mark.parametrize("adopt", ["is killed", "is held up", "finds a migration"])
def test_libvirtd_goes_on_if_the_look_does_not_clear_its_restart(rig, host, adopt):
    daemon, adopting, status = adopt_beside_libvirtd(rig, host)
    host.write("/run/go", "")
    with status:
        if adopt == "is killed":
            adopting.kill()
        if adopt == "finds a migration":
            status.write("<job async='migration in'/>")
            status.close()
        wait_until((host.root / "run/libvirt/qemu/db1.xml").exists, "libvirtd to go on")
    assert adopting.wait() != 0
    assert daemon.alive and "libvirtd" not in host.read("/run/restarts")


def test_check_tells_of_a_libvirtd_that_was_not_restarted(rig, host, a):
    def finding():
        command = shlex.join(map(str, a.cli_command("check", "--json", "--config", a.config_file)))
        checks = json.loads(host.attempt(command).stdout)["checks"]
        return next(check for check in checks if check["name"] == "libvirt")

    host.write(QEMU_CONF, 'user = "root"\n')
    daemon = start_libvirtd(rig, host)
    assert finding()["level"] == "ok"
    host.write(QEMU_CONF, 'user = "+0"\n')
    assert "restart libvirtd" in finding()["remedy"]
    daemon.kill()
    assert finding()["level"] == "ok"
    start_libvirtd(rig, host)
    assert finding()["level"] == "ok"


def test_qemus_user_joins_the_group_that_may_open_the_device(host):
    host.run("groupadd --force pageferry-vm; pageferry adopt")
    assert "pageferry-vm" in host.run("id -Gn nobody").split()
    assert "nothing to do" in host.run("pageferry adopt")
    host.write(QEMU_CONF, 'user = "+424242"\n')
    assert "pageferry-vm" not in host.run("pageferry adopt")


def test_after_undoing_the_hook_keeps_the_xml_of_a_domain_that_pageferry_is_moving(host):
    host.run("mkdir -p /run/pageferry/vmm.sock.moves")
    host.run("ln -s 'db1 7 0' /run/pageferry/vmm.sock.moves/0123456789abcdef")
    xml, hook = f"  <emulator>{QEMU}</emulator>", PACKAGING / "libvirt/hook"
    stop = f"for name in db1 other; do echo '{xml}' | sh {hook} $name stopped; done"
    kept = host.run(f"mount -t tmpfs none /var/lib; {stop}; ls /var/lib/libvirt/pageferry")
    assert kept == "db1.stopped.xml\n"


@pytest.mark.parametrize(
    "set_aside",
    [f"dpkg-divert --local --rename --add {QEMU}", f"mv {QEMU} {QEMU}.distrib"],
    ids=["diverted", "moved"],
)
@pytest.mark.parametrize("command", ["pageferry adopt", "dpkg --remove pageferry-libvirt"])
def test_a_sites_own_wrapper_is_left_alone(host, set_aside, command):
    host.run(set_aside)
    host.run(f"""printf '#!/bin/sh\\nexec {QEMU}.distrib -site "$@"' >{QEMU}; chmod +x {QEMU}""")
    before = host.state()
    done = host.attempt(command)
    assert host.state() == before and host.run(f"{QEMU} -version") == "1 -site -version\n"
    assert "own wrapper" in done.stderr if "adopt" in command else done.returncode == 0


@pytest.mark.parametrize("by_hand", ["mv", "cp --remove-destination"])
@pytest.mark.parametrize("command", ["adopt --undo", "adopt"])
def test_a_qemu_that_was_put_back_by_hand_is_upgraded_again(host, by_hand, command):
    host.run(f"pageferry adopt; {by_hand} {QEMU}.distrib {QEMU}; pageferry {command}")
    host.upgrade_qemu()
    assert host.run(f"{QEMU} -version") == "2 -version\n"
    assert host.is_adopted() == (command == "adopt")


def test_one_that_has_missed_an_upgrade_is_named_with_the_way_out(host):
    host.run(f"pageferry adopt; mv {QEMU}.distrib {QEMU}")
    host.upgrade_qemu()
    assert "If it is an old QEMU, remove it" in host.run("pageferry adopt --undo")
    host.run(f"rm {QEMU}; pageferry adopt --undo")
    host.upgrade_qemu()
    assert host.run(f"{QEMU} -version") == "3 -version\n"


@pytest.mark.parametrize("between", [" ", "\n    "], ids=["on its line", "on a new line"])
def test_a_list_of_ours_that_the_operator_has_added_to_stays(host, between):
    host.write(AGENT_TOML, "")
    host.run("pageferry adopt")
    for file, item in (QEMU_CONF, "/dev/sev"), (AGENT_TOML, "daemon"):
        host.write(file, host.read(file).replace('"]', f'",{between}"{item}"]'))
    for command in "pageferry adopt", "pageferry adopt --undo":
        host.run(command)
        devices = tomllib.loads(host.read(QEMU_CONF))["cgroup_device_acl"]
        assert {*DEFAULT_DEVICES, "/dev/sev"} <= set(devices)
        assert "daemon" in tomllib.loads(host.read(AGENT_TOML))["local"]["vmm_users"]
    assert "adopt" not in host.read(QEMU_CONF) + host.read(AGENT_TOML)


def test_undoing_writes_no_file_that_its_daemon_could_not_read(host):
    host.write(NOVA_CONF, "cpu_dedicated_set = 4-15\n")
    host.write(AGENT_TOML, '[threads]\ncpus = ""\n')
    host.run("pageferry adopt")
    host.write(AGENT_TOML, host.read(AGENT_TOML).replace('"0-3" # added by pageferry adopt', '"1"'))
    said = host.run("pageferry adopt --undo")
    assert tomllib.loads(host.read(AGENT_TOML))["threads"]["cpus"] == "1"
    assert "Take them out yourself" in said and not host.is_adopted()


def test_undoing_leaves_what_a_domain_needs_that_starts_meanwhile(rig, host):
    host.run("pageferry adopt; mkdir -p /run/libvirt/qemu /run/first")
    _, *files = host.state()
    start = f"echo {domain_on_pageferry(rig).pid} >/run/libvirt/qemu/db1.pid"
    script = f'#!/bin/sh\ncase $* in *--remove*) {start} ;; esac\nexec /usr/bin/dpkg-divert "$@"\n'
    host.write("/run/first/dpkg-divert", script, 0o755)
    said = host.run("PATH=/run/first:$PATH pageferry adopt --undo")
    assert not host.is_adopted() and list(host.state()[1:]) == files
    assert "still run on pageferry" in said


def test_a_modular_libvirt_is_restarted_too(host):
    host.run("mkdir /run/libvirt; touch /run/libvirt/virtqemud-sock; pageferry adopt")
    assert "try-restart virtqemud\n" in host.read("/run/restarts")


def test_a_very_long_list_of_cores_is_read(host):
    host.write(NOVA_CONF, f"cpu_dedicated_set = {'4,' * 100_000}5-15\n")
    assert "on cores 0-3" in host.run("pageferry adopt --dry-run")


@pytest.mark.heavy
def test_a_key_of_very_many_parts_is_refused(host):
    for parts in 1000, 200_000:
        host.write(AGENT_TOML, "a." * parts + "a = 1\n")
        for command in "pageferry adopt", f"pageferry-agent --config {AGENT_TOML} --check-config":
            assert host.attempt(command).returncode == 2


def test_check_tells_when_novas_cores_have_changed(host, a):
    def finding():
        said = host.attempt(f"pageferry --socket {a.api_socket} check --json").stdout
        return next(it for it in json.loads(said)["checks"] if it["name"] == "Nova's cores")

    for cores, shared in ("4-15", "4-15"), ("2-15", "2-3"):
        host.write(NOVA_CONF, f"[compute]\ncpu_dedicated_set = {cores}\n")
        found = finding()
        assert found["level"] == "warning" and f"run on {shared}," in found["detail"]
        host.run("pageferry adopt")
        assert finding()["level"] == "ok"


def test_the_agent_keeps_off_dedicated_cores_as_they_change(host):
    for nova, isolated, cores in [
        ("[compute]\r\ncpu_dedicated_set = 4-12, ^8 ,15\r\n", "", "0-3,8,13-14"),
        ('[compute]\n#cpu_dedicated_set = 0-1\ncpu_dedicated_set="2-15"\n', "", "0-1"),
        ("[DEFAULT]\nvcpu_pin_set: 2-3,\n  6-15\nhost = 4\n", "1", "0,4-5"),
        ("[compute]\ncpu_dedicated_set =\ncpu_shared_set = 2-15\n", "", None),
    ]:
        host.write(NOVA_CONF, nova)
        host.write("/sys/devices/system/cpu/isolated", isolated + "\n")
        host.run("pageferry adopt")
        assert tomllib.loads(host.read(AGENT_TOML))["threads"].get("cpus") == cores


@pytest.mark.parametrize(
    "setup, reason",
    [
        (f"echo 'cpu_dedicated_set = 0-15' >{NOVA_CONF}", "all cores are dedicated"),
        (f"echo 'cpu_dedicated_set = 4..7' >{NOVA_CONF}", "nova.conf: '4..7'"),
        (
            f"echo 'vcpu_pin_set = 3' >{NOVA_CONF}; echo 'threads.cpus = \"2-3\"' >{AGENT_TOML}",
            "Nova dedicates",
        ),
        (f"echo '[local' >{AGENT_TOML}", "agent.toml:1"),
        (f"echo 'local = {{}}' >{AGENT_TOML}", "yourself"),
        (f"echo 'cgroup_device_acl = [' >>{QEMU_CONF}", "qemu.conf: line 2"),
        (f"echo 'user = \"no-such\"' >{QEMU_CONF}", "no such user"),
        ("ln -s /bin/true /etc/pageferry/qemu", "another QEMU"),
        (f"dpkg-divert --local --no-rename --divert {QEMU}.real --add {QEMU}", "already sent"),
        ("dpkg --remove pageferry-libvirt", "install the package"),
    ],
)
def test_a_refusal_changes_nothing(host, setup, reason):
    host.run(setup)
    before = host.state()
    done = host.attempt("pageferry adopt")
    assert done.returncode in (2, 5) and reason in done.stderr
    assert host.state() == before


def test_it_does_not_work_beside_dpkg(host):
    hold = "import fcntl, os; lock = open('/var/lib/dpkg/lock-frontend', 'w'); fcntl.lockf(lock, 2)"
    done = host.attempt(f"python3 -c \"{hold}; os.system('pageferry adopt')\"")
    assert "apt or dpkg is at work" in done.stderr and not host.is_adopted()


def test_only_libvirts_domains_are_held_to_the_rule_against_clear_text(host):
    """Pageferry cannot put itself into any of these."""
    host.run("pageferry adopt")
    by_hand = "-name guest=a -uuid 11111111-2222-3333-4444-555555555555"
    assert host.run(f"{QEMU} {by_hand}") == f"1 {by_hand}\n"
    for command in [
        f"{QEMU} {by_hand} -chardev socket,fd=3,id=charmonitor",
        f"""{QEMU} {by_hand} -chardev '{{"id":"charmonitor"}}'""",
        f"{QEMU} {by_hand} -object secret,id=masterKey0",
        f"{EMULATOR} {by_hand}",
    ]:
        assert "allow-cleartext-fallback" in host.attempt(command).stderr


def test_a_script_may_name_its_monitor_as_libvirt_does(host):
    host.run("pageferry adopt")
    for monitor in "socket,id=charmonitor,path=/run/a,server=on", "pty,id=charmonitor":
        words = f"-uuid {uuid.UUID(int=1)} -chardev {monitor} -mon chardev=charmonitor"
        assert host.run(f"{QEMU} {words}") == f"1 {words}\n"


@pytest.mark.heavy
def test_check_and_run_find_the_real_qemu(rig, a):
    host = OwnHost(rig, real_qemu=True)

    def findings():
        command = shlex.join(map(str, a.cli_command("check", "--json", "--config", a.config_file)))
        return {
            check["name"]: check for check in json.loads(host.attempt(command).stdout)["checks"]
        }

    assert findings()["adoption"]["level"] == "warning"
    host.run("pageferry adopt")
    found = findings()
    assert found["adoption"]["level"] == "ok"
    assert f"{QEMU}.distrib is QEMU " in found["QEMU"]["detail"]
    # QEMU goes by the name that it is called by.
    assert host.attempt("kvm -no-such-option").stderr.startswith("kvm: ")

    machine = "-m 16M -nodefaults -display none -machine memory-backend=ram"
    machine += " -object memory-backend-memfd,id=ram,size=16M,share=on"
    run = a.cli_command("run", "--name", "db1", "--", Path(QEMU).name, *machine.split())
    vm = rig.adopt(
        Process(
            [*host.wrapper, "env", f"PAGEFERRY_VMM_SOCKET={a.vmm_socket}", *run],
            rig.directory / "vm.log",
        )
    )
    wait_until(lambda: a.vms() or not vm.alive, "the VM to attach")
    assert vm.alive and len(a.vms()) == 1
