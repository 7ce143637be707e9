"""A long path, since not every kernel has netem: what is routed into a TUN device comes back late.

Its one argument names the device. Each line of its input is the delay from then on, in seconds.
"""

import collections
import fcntl
import os
import select
import struct
import sys
import time

TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
IFF_TUN, IFF_NO_PI, IFF_VNET_HDR = 0x1, 0x1000, 0x4000
# So that it is handed 64 KiB at a time.
CHECKSUMS_AND_SEGMENTS = 0x3


def main(device):
    tun = os.open("/dev/net/tun", os.O_RDWR)
    request = struct.pack("16sH22x", device.encode(), IFF_TUN | IFF_NO_PI | IFF_VNET_HDR)
    fcntl.ioctl(tun, TUNSETIFF, request)
    fcntl.ioctl(tun, TUNSETOFFLOAD, CHECKSUMS_AND_SEGMENTS)
    print(flush=True)
    delay, held = 0.0, collections.deque()
    while True:
        while held and held[0][0] <= time.monotonic():
            os.write(tun, held.popleft()[1])
        wait = max(0, held[0][0] - time.monotonic()) if held else None
        ready = select.select([0, tun], [], [], wait)[0]
        if 0 in ready:
            if not (lines := os.read(0, 4096).split()):
                return
            delay = float(lines[-1])
        if tun in ready:
            held.append((time.monotonic() + delay, os.read(tun, 1 << 17)))


if __name__ == "__main__":
    main(sys.argv[1])
