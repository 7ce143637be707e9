"""Samples the root qdisc of the device that is its argument, about every 100 µs.

At each line of input it prints the samples so far, as [time in ns, bytes sent, bytes queued].
It asks through netlink, since starting `tc` takes as long as ten chunks.
"""

import array
import json
import select
import socket
import struct
import sys
import time

_RTM_GETQDISC, _NLM_F_REQUEST, _NLM_F_ECHO = 38, 1, 8
_TC_H_ROOT, _TCA_STATS = 0xFFFFFFFF, 3
# A nlmsghdr and a tcmsg; a rtattr; and the bytes and the backlog of a tc_stats.
_HEADERS = struct.Struct("IHHII BxxxiIII")
_ATTRIBUTE = struct.Struct("HH")
_STATS = struct.Struct("Q24xI")


def _stats_in(reply):
    offset = _HEADERS.size
    while True:
        length, kind = _ATTRIBUTE.unpack_from(reply, offset)
        if kind == _TCA_STATS:
            return _STATS.unpack_from(reply, offset + _ATTRIBUTE.size)
        offset += (length + 3) & ~3


def main():
    header = (_HEADERS.size, _RTM_GETQDISC, _NLM_F_REQUEST | _NLM_F_ECHO, 0, 0)
    request = _HEADERS.pack(*header, 0, socket.if_nametoindex(sys.argv[1]), 0, _TC_H_ROOT, 0)
    kernel = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, socket.NETLINK_ROUTE)
    # Unlike a list of tuples, an array never stops for the garbage collector.
    samples = array.array("q")
    while True:
        while not select.select([sys.stdin], [], [], 30e-6)[0]:
            kernel.send(request)
            samples.extend((time.monotonic_ns(), *_stats_in(kernel.recv(4096))))
        if not sys.stdin.readline():
            return
        print(json.dumps(list(zip(samples[::3], samples[1::3], samples[2::3]))), flush=True)


if __name__ == "__main__":
    main()
