"""Runs a command as if on Linux 6.1, which refuses the two ioctls that we need from 6.7."""

import ctypes
import errno
import os
import platform
import struct
import sys

SYS_IOCTL = {"x86_64": 16, "aarch64": 29}[platform.machine()]
REFUSALS = {0xC018AA3F: errno.EINVAL, 0xC0606610: errno.ENOTTY}  # UFFDIO_API, PAGEMAP_SCAN

LOAD, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06
SYSCALL_NUMBER, SECOND_ARGUMENT = 0, 24
ALLOW, FAIL_WITH = 0x7FFF0000, 0x00050000
PR_SET_SECCOMP, SECCOMP_MODE_FILTER = 22, 2


def install_filter():
    program = [
        (LOAD, 0, 0, SYSCALL_NUMBER),
        (JUMP_IF_EQUAL, 1, 0, SYS_IOCTL),
        (RETURN, 0, 0, ALLOW),
        (LOAD, 0, 0, SECOND_ARGUMENT),
    ]
    for request, error in REFUSALS.items():
        program += [(JUMP_IF_EQUAL, 0, 1, request), (RETURN, 0, 0, FAIL_WITH | error)]
    program.append((RETURN, 0, 0, ALLOW))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in program))
    header = struct.pack("HP", len(program), ctypes.addressof(code))
    assert ctypes.CDLL(None).prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, header) == 0


if __name__ == "__main__":
    install_filter()
    os.execv(sys.argv[1], sys.argv[1:])
