"""Measures the link emulator itself, with iperf3 and a ping-pong."""

import contextlib
import json
import os
import socket
import subprocess
import time

from link.emulator import Emulator

SECONDS = 4


def listener():
    server = socket.socket()
    server.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    server.bind(("127.0.0.1", 0))
    server.listen()
    return server


@contextlib.contextmanager
def iperf_server():
    with listener() as spare:
        port = spare.getsockname()[1]
    command = ["iperf3", "-s", "-B", "127.0.0.1", "-p", str(port), "-J"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:
        time.sleep(0.2)
        try:
            yield port
        finally:
            server.terminate()


def iperf_client(port, *flags):
    command = ["iperf3", "-c", "127.0.0.1", "-p", str(port), "-C", "cubic", "-t", str(SECONDS)]
    command += ["-J", "--get-server-output", *flags]
    return subprocess.Popen(command, stdout=subprocess.PIPE)


def received_gbit(client):
    """The rate at the server, without the first and last second, when other clients may be off."""
    intervals = json.loads(client.communicate()[0])["server_output_json"]["intervals"]
    sums = [interval["sum"] for interval in intervals[1 : SECONDS - 1]]
    return sum(s["bytes"] for s in sums) * 8 / sum(s["seconds"] for s in sums) / 1e9


def spin_recv(connection):
    while True:
        with contextlib.suppress(BlockingIOError):
            return connection.recv(1, socket.MSG_DONTWAIT)


def ping_pong(server, port):
    """Round trips of one byte. Both ends spin, so that waking them is not counted."""
    if (echo := os.fork()) == 0:
        connection, _ = server.accept()
        while byte := spin_recv(connection):
            connection.send(byte)
        os._exit(0)
    times = []
    with socket.create_connection(("127.0.0.1", port)) as connection:
        end = time.monotonic() + SECONDS - 2
        while (start := time.monotonic()) < end:
            connection.send(b"x")
            spin_recv(connection)
            times.append((time.monotonic() - start) * 1e6)
    os.waitpid(echo, 0)
    times = sorted(times[1:])
    shares = {"min": 0, "p50": 0.5, "p99": 0.99, "p99.9": 0.999}
    return ", ".join(f"{name} {times[int(len(times) * at)]:.0f}" for name, at in shares.items())


def measure_rate(label, streams, processes=1, **options):
    """iperf3 has one thread, so it takes several processes to find the emulator's limit."""
    with contextlib.ExitStack() as stack:
        targets = [("bulk", stack.enter_context(iperf_server())) for _ in range(processes)]
        link = stack.enter_context(Emulator(targets, **options))
        clients = [iperf_client(port, "-P", str(streams), "-l", "64K") for port in link.ports]
        gbit = sum(map(received_gbit, clients))
        print(f"  {label}: {gbit:.3f} Gbit, late p99 {link.do('stats')['late_p99_us']:.0f} µs")


def measure_round_trip(label, load_gbit, **options):
    with listener() as server, iperf_server() as bulk:
        targets = [("urgent", server.getsockname()[1]), ("bulk", bulk)]
        with Emulator(targets, **options) as link:
            paced = ["-b", f"{load_gbit}G", "-l", "64K", "--pacing-timer", "20"]
            load = iperf_client(link.ports[1], *paced) if load_gbit else None
            time.sleep(0.3)
            print(f"  {label}: {ping_pong(server, link.ports[0])} µs")
            if load:
                load.communicate()


def add_arguments(add):
    add("flags", nargs="*", help="for pageferry-link, after -- [--precise, and then none]")


def run(arguments):
    with listener() as server:
        print(f"round trip with no link: {ping_pong(server, server.getsockname()[1])} µs")
    for flags in [arguments.flags] if arguments.flags else [["--precise"], []]:
        print("pageferry-link", *flags)
        measure_round_trip("round trip, idle", 0, flags=flags)
        measure_round_trip("round trip beside 15 Gbit", 15, flags=flags)
        measure_rate("25 Gbit, 1 stream", 1, flags=flags)
        measure_rate("25 Gbit, 56 streams", 14, processes=4, flags=flags)
        measure_rate("unshaped, 6 streams", 1, processes=6, gbit=0, flags=flags)
