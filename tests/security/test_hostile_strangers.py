"""Neither a stranger, a local user nor any host of the CA can take the agent from its guests."""

import contextlib
import os
import signal
import socket
import struct
import subprocess
import sys
import threading
import time

import pytest
from rig import wait_until
from rig.process import Process
from support import wire
from support.fleet.basics import await_grant, start_fleet
from support.fleets import SEES_EVERY_PROCESS
from support.staging import SMALL_STORM, Staged

pytestmark = pytest.mark.heavy

# Far more than it takes without the attacker, which is some milliseconds.
ENOUGH_S = 20
GBIT = 0.2  # The stranger sends no faster, so the link is not flooded.


def counted(data, size=2):
    return len(data).to_bytes(size, "big") + data


def client_hello():
    """One of TLS 1.3 that announces early data, which the server then has to skip."""
    extensions = {
        43: counted(b"\3\4", 1),
        10: counted(b"\0\x1d"),
        13: counted(b"\4\3"),
        51: counted(b"\0\x1d" + counted(os.urandom(32))),
        42: b"",
    }
    body = b"\3\3" + os.urandom(32) + b"\0" + counted(b"\x13\1") + b"\1\0"
    body += counted(b"".join(struct.pack(">H", n) + counted(x) for n, x in extensions.items()))
    return b"\x16\3\1" + counted(b"\1" + counted(body, 3))


@contextlib.contextmanager
def stranger(host):
    """One connection, on which it sends empty records. Yields a list of how much it has sent."""
    stop, sent = threading.Event(), [0]

    def flood():
        records, began = b"\x17\3\3\0\0" * 20_000, time.monotonic()
        with contextlib.suppress(OSError), socket.create_connection(host.endpoint[1:3], 5) as call:
            call.sendall(client_hello() + records * 10)
            while not stop.wait(began + sent[0] * 8e-9 / GBIT - time.monotonic()):
                call.sendall(records)
                sent[0] += len(records)
            call.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

    thread = threading.Thread(target=flood)
    thread.start()
    try:
        time.sleep(1)
        yield sent
    finally:
        stop.set()
        thread.join()


def test_a_stranger_that_sends_empty_records_stops_no_migration(rig, a, b):
    with Staged(rig, a, b, SMALL_STORM) as move:
        move.reach("postcopy")
        with stranger(b) as sent:
            move.cut_off()  # As any loss of packets can.
            move.go_on()
            arrived = move.arriving.await_event("ended", timeout=ENOUGH_S)
        move.assert_moves()  # The control: it goes on once the stranger has gone.
        mbit = sent[0] * 8e-6 / (ENOUGH_S + 1)
        assert arrived, f"the guest was frozen for {ENOUGH_S} s, by {mbit:.0f} Mbit/s"


# Sends KeyUpdate messages (RFC 8446, 4.6.3) on a socket, from the client's first traffic secret on.
FLOOD = r"""
#include <fcntl.h>
#include <openssl/evp.h>
#include <openssl/sha.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
typedef unsigned char byte;
static void expand(const byte* secret, const char* label, int size, byte* out) {
  byte pad[64], text[32] = {0, size, strlen(label)}, inner[32];
  memcpy(text + 3, label, strlen(label));
  text[strlen(label) + 4] = 1;
  for (int round = 0; round < 2; ++round) {
    SHA256_CTX hash;
    for (int i = 0; i < 64; ++i) pad[i] = (i < 32 ? secret[i] : 0) ^ (round ? 0x5c : 0x36);
    SHA256_Init(&hash), SHA256_Update(&hash, pad, 64);
    SHA256_Update(&hash, round ? inner : text, round ? 32 : strlen(label) + 5);
    SHA256_Final(inner, &hash);
  }
  memcpy(out, inner, size);
}
int main(int argc, char** argv) {
  static byte records[2000][27];
  byte secret[32], key[16], iv[12], update[] = {24, 0, 0, 1, 0, 22};
  int fd = atoi(argv[1]), n;
  for (int i = 0; i < 32; ++i) sscanf(argv[2] + 2 * i, "%2hhx", &secret[i]);
  fcntl(fd, F_SETFL, 0);
  EVP_CIPHER_CTX* aes = EVP_CIPHER_CTX_new();
  EVP_EncryptInit_ex(aes, EVP_aes_128_gcm(), 0, 0, 0);
  do {
    for (int i = 0; i < 2000; ++i) {
      byte* record = memcpy(records[i], "\x17\3\3\0\x16", 5);
      expand(secret, "tls13 key", 16, key), expand(secret, "tls13 iv", 12, iv);
      EVP_EncryptInit_ex(aes, 0, 0, key, iv), EVP_EncryptUpdate(aes, 0, &n, record, 5);
      EVP_EncryptUpdate(aes, record + 5, &n, update, 6), EVP_EncryptFinal_ex(aes, record, &n);
      EVP_CIPHER_CTX_ctrl(aes, EVP_CTRL_GCM_GET_TAG, 16, record + 11);
      expand(secret, "tls13 traffic upd", 32, secret);
    }
  } while (write(fd, records, sizeof records) > 0);
}
"""


def start_flood(rig, host, certificate):
    program, keys = rig.directory / "flood", rig.directory / "keys"
    subprocess.run(["cc", "-w", "-O2", "-o", program, "-xc", "-", "-lcrypto"], input=FLOOD.encode())
    context = wire.tls_context(certificate)
    context.keylog_filename = keys
    lane = context.wrap_socket(socket.create_connection(host.endpoint[1:3]))
    secret = keys.read_text().split("CLIENT_TRAFFIC_SECRET_0")[1].split()[1]
    with lane:
        command, log = [program, lane.fileno(), secret], rig.directory / "flood.log"
        return rig.adopt(Process(command, log, pass_fds=[lane.fileno()]))


def test_a_peer_that_floods_key_updates_stops_no_other_migration(rig, a):
    b = rig.host("b", {"migration.sources": ["a"]})  # So c may not even send it VMs.
    with Staged(rig, a, b, SMALL_STORM) as move:
        move.reach("postcopy")
        flood = start_flood(rig, b, rig.certificate("c"))
        time.sleep(1)
        move.cut_off()  # As any loss of packets can.
        move.go_on()
        arrived = move.arriving.await_event("ended", timeout=ENOUGH_S)
        flood.kill()
        move.assert_moves()  # The control: it goes on once the flood has ended.
        assert arrived, f"the guest was frozen for {ENOUGH_S} s, until the flood was ended"


STRANGER = 4343
AS_PACKAGED = {"local.vmm_users": [4242]}

# The last close of a TCP socket waits for SO_LINGER while it has unsent bytes. The stranger sends
# one along with its connection, so that the last close is the agent's.
LINGERS = """
import os, socket, struct, sys, time

def lingering():
    with socket.create_server(("127.0.0.1", 0)) as server:
        near = socket.create_connection(server.getsockname())
        far = server.accept()[0]
    near.setblocking(False)
    try:
        while True:
            near.send(bytes(65536))
    except BlockingIOError:
        near.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 3600))
    return near, far

def call():
    caller = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    while caller.connect_ex("vmm.sock") != 0:
        pass
    return caller

near, far = lingering()
print("ready", flush=True)
while True:
    others = [call() for _ in range(10)]  # These give it the time to send.
    try:
        socket.send_fds(call(), [b"x"], [near.fileno()])
        break
    except OSError:
        pass
near.close()
print("sent", flush=True)
time.sleep(3600)
"""

# It keeps the backlog full.
CALLS = """
import socket
print("ready", flush=True)
for count in range(10**12):
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK) as caller:
        caller.connect_ex("vmm.sock")
    if count == 20000:
        print("sent", flush=True)
"""


def start_stranger(rig, host, program):
    host.directory.chmod(0o755)
    log = rig.directory / "stranger.log"
    user = ["setpriv", f"--reuid={STRANGER}", f"--regid={STRANGER}", "--clear-groups"]
    command = [*user, "--pdeathsig=KILL", sys.executable, "-I", "-c", program]
    stranger = rig.adopt(Process(command, log, cwd=host.directory))
    wait_until(lambda: "ready" in log.read_text(), "the stranger to start")
    # A stranger that cannot even connect has done all that it can.
    deadline = time.monotonic() + 5
    wait_until(lambda: "sent" in log.read_text() or time.monotonic() > deadline, "the stranger")
    return stranger


@pytest.mark.parametrize("program", [LINGERS, CALLS], ids=["lingers", "calls"])
def test_a_local_user_cannot_keep_a_vm_in_postcopy_from_its_agent(rig, a, program):
    b = rig.host("b", AS_PACKAGED)
    with Staged(rig, a, b, SMALL_STORM) as move:
        move.reach("postcopy")
        # The agent restarts, as for an upgrade. Under systemd its socket would outlive it, and the
        # stranger would be in the queue already. Here the guest waits until the stranger is.
        move.arriving.process.signal(signal.SIGSTOP)
        b.kill()
        b.start()
        stranger = start_stranger(rig, b, program)
        move.arriving.process.signal(signal.SIGCONT)
        move.go_on()
        arrived = move.arriving.await_event("ended", timeout=ENOUGH_S)
        stranger.kill()
        move.assert_moves()  # The control: it goes on once the stranger has gone.
        assert arrived, f"the guest was frozen for {ENOUGH_S} s, until the stranger was killed"


# One lock for reading, on all of a directory that leads to the agent's socket.
LOCKS = """
import fcntl, os, sys, time
folder = os.open(".", os.O_RDONLY)
fcntl.lockf(folder, fcntl.LOCK_SH)
print("locked", flush=True)
time.sleep(3600)
"""


@SEES_EVERY_PROCESS
@pytest.mark.own_cores
def test_a_local_user_cannot_keep_an_empty_host_from_rebooting(rig):
    plane, machines = start_fleet(rig, {"a": [], "b": []})
    a, log = machines["a"], rig.directory / "stranger.log"
    a.host.directory.chmod(0o755)  # As /run/pageferry is. It could as well lock /run or /.
    nobody = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "--pdeathsig=KILL"]
    command = [*nobody, sys.executable, "-I", "-c", LOCKS]
    stranger = rig.adopt(Process(command, log, cwd=a.host.directory))
    wait_until(lambda: "locked" in log.read_text(), "the lock")
    time.sleep(3)  # For the agent's next report.
    plane.ask("drain", "a", "--detach")

    deadline = time.monotonic() + 20
    while (answer := a.ask("pre-reboot"))[0] != 200 and time.monotonic() < deadline:
        time.sleep(0.2)
    stranger.kill()
    await_grant(a)  # The control: it is granted once the stranger has gone.
    assert answer[0] == 200, answer
