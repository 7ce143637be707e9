"""The wire format of src/wire, written a second time, so that tests can pose as a peer."""

import contextlib
import ctypes
import enum
import socket
import ssl
import struct
from typing import NamedTuple

from rig.process import PATIENCE_S

VERSION, OLDEST_VERSION = 11, 9
GREETING = b"PLAIN"  # What both ends of a stream without TLS begin with.
BLOCK, CHUNK, ALL_BLOCKS = 4096, 64 * 4096, 2**64 - 1
MAX_STATE, DEBRIEF_PART = 64 << 20, 4096
LANES_PER_CHANNEL = 8
PREFIX, CHECKSUM = 8, 8

_xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
_xxh3.argtypes, _xxh3.restype = (ctypes.c_char_p, ctypes.c_size_t), ctypes.c_uint64

Stage = enum.IntEnum(
    "Stage", "PREPARING COPYING PAUSING PAUSED HANDED_OVER COMPLETED CANCELLED FAILED LOST", start=0
)
Purpose = enum.IntEnum(
    "Purpose", "LANE DRY_RUN DEBRIEF QUERY FAREWELL ENDING_QUERY MOVE_KEY", start=0
)

Where = enum.IntEnum("Where", "NOT_YET NEVER RUNS NOT_HERE SENT_ON", start=0)


class Hello(NamedTuple):
    version: int = VERSION
    oldest_version: int = OLDEST_VERSION
    id: int = 0
    attempt: int = 0
    epoch: int = 1
    lane: int = 0
    may_begin: bool = False
    vm: bytes = b""
    shapes: bytes = b""
    lend_pages: bool = False
    only_asks: bool = False
    hole_bytes: int = 0
    key: bytes = bytes(16)
    ticket: int = 0
    debriefs: bool = False
    after: bytes = b""
    traits: bytes = b""
    purpose: int = Purpose.LANE
    domain: bytes | None = None  # These three come only with MOVE_KEY.
    move_key: bytes | None = None
    key_is_for_stream: bool | None = None
    whole_hole_bytes: int = 0  # From version 11 on, like the next.
    never_ran: int = 0


class Reject(NamedTuple):
    for_good: bool
    reason: bytes
    refusal: int = 0


class Status(NamedTuple):
    stage: int
    attempt: int = 0
    reason: bytes = b""
    figures: bytes = bytes(48)
    asks_to_keep: bool = False
    lending: bytes = b""
    version: int = VERSION
    notes: bytes = b""
    offer: int = 0
    claims: bool = False
    other_postcopy: bool = False
    rest_is_delivered: bool = False
    source_time: int = 0
    lacks_state: bool = False
    never_resumed: bool = False
    gives_back: bool = False
    will_pause: bool = False
    may_time_out: bool = False
    would_begin_again: bool = False
    is_unsure: bool = False
    remark: int = 0
    standing: int = 0
    is_light: bool = False
    admission: int = 0
    vcpu_stall: bytes = b""
    follows_allocation: bool = False
    allocated: bytes = b""


class Chunk(NamedTuple):
    sequence: int
    chunk: int
    blocks: int = ALL_BLOCKS
    data: int = ALL_BLOCKS
    zeros: int = 0
    final: bool = False
    more: bool = False


class Retired(NamedTuple):
    """No frame has this type any more."""


class CleanRange(NamedTuple):
    sequence: int
    first: int
    limit: int
    exceptions: bytes = b""

    def masks(self):
        """The clean blocks of each of its chunks."""
        whole = dict.fromkeys(range(self.first, self.limit), ALL_BLOCKS)
        return whole | dict(struct.iter_unpack("<QQ", self.exceptions))


class StatePart(NamedTuple):
    sequence: int
    state_bytes: int
    offset: int = 0


class Ack(NamedTuple):
    sequence: int
    delay: int = 0
    grant: bytes = struct.pack("<qIIqQ", 0, 1_000_000, 1, 0, 0)


class Request(NamedTuple):
    page: int
    waiters: int = 1


class Borrow(NamedTuple):
    chunk: int
    blocks: int


class Prefetch(NamedTuple):
    first: int
    limit: int
    weight: int = 1


class Prospect(NamedTuple):
    version: int = VERSION
    launches: bool = False
    obstacle: bytes = b""
    pools: bytes = b""
    runs_vm: bool = False
    lacks_postcopy: bool | None = False


class Patches(NamedTuple):
    sequence: int
    final: bool
    size: int
    updates: bytes

    def pieces(self):
        """The chunk and the blocks of each."""
        return [update[:2] for update in struct.iter_unpack("<4Q", self.updates)]


class Mismatch(NamedTuple):
    sequence: int
    chunk: int
    blocks: int


class TagRequest(NamedTuple):
    serial: int
    chunks: bytes


class TagReply(NamedTuple):
    serial: int
    chunks: bytes
    tags: bytes


class Filler(NamedTuple):
    padding: bytes = b""


class Debrief(NamedTuple):
    more: bool = False
    part: bytes = b""


class Whereabouts(NamedTuple):
    kind: int
    why: bytes = b""
    move: bytes = b""
    peer: bytes = b""
    address: bytes = b""
    is_lead: bool = False


class _Items(NamedTuple):
    """A count, and that many items of `size` bytes. An optional field counts with a flag."""

    size: int
    count: str = "H"


_TEXT = _Items(1)

# In the order of their type numbers. A field is a struct code, or _Items.
_HELLO_FROM_11 = "whole_hole_bytes", "never_ran"
_FIELDS = {
    Hello: (*"HHQQQBB", _TEXT, _Items(16), *"BBQ", "16s", *"QB", _Items(8, "B"), _TEXT, "B")
    + ("16s", "32s", "B", "Q", "Q"),
    Reject: ("B", _TEXT, "B"),
    Status: ("B", "Q", _TEXT, "48s", "B", _Items(32, "B"), "H", _TEXT, *"BBBBqBBBBBBB")
    + (*"BBBB", _Items(8, "B"), "B", _Items(8, "B")),
    Chunk: "QQQQQBB",
    Retired: (),
    StatePart: "QQQ",
    Ack: ("Q", "q", "32s"),
    Request: "QI",
    Borrow: "QQ",
    Prefetch: "QQQ",
    Prospect: ("H", "B", _TEXT, _Items(24), *"BB"),
    Patches: (*"QBI", _Items(32)),
    Mismatch: "QQQ",
    TagRequest: ("Q", _Items(16)),
    TagReply: ("Q", _Items(16), _Items(32)),
    Filler: (_TEXT,),
    Debrief: ("B", _TEXT),
    CleanRange: (*"QQQ", _Items(16)),
    Whereabouts: ("B", _TEXT, _TEXT, _TEXT, _TEXT, "B"),
}
TYPES = list(_FIELDS)
CARGO = (Chunk, CleanRange, StatePart, Patches, TagRequest)


def checksum(data):
    return struct.pack("<Q", _xxh3(data, len(data)))


def prefix(type_number, body_bytes):
    head = struct.pack("<HH", type_number, body_bytes)
    return head + checksum(head)[:4]


def wrap(type_number, body):
    """A frame with sound checksums around any body."""
    checked = prefix(type_number, len(body)) + body
    return checked + checksum(checked)


def encode(frame, added=b""):
    """`added` stands for the fields of a later version."""
    body = b""
    for field, name, value in zip(_FIELDS[type(frame)], frame._fields, frame):
        if value is None or (name in _HELLO_FROM_11 and frame.version < 11):
            continue
        if isinstance(field, _Items):
            body += struct.pack("<" + field.count, len(value) // field.size) + value
        else:
            body += struct.pack("<" + field, value)
    return wrap(TYPES.index(type(frame)), body + added)


def bytes_after(head):
    """How much of a frame follows its prefix."""
    return struct.unpack_from("<H", head, 2)[0] + CHECKSUM


def _is_left_out(name, hello):
    if name in ("domain", "move_key", "key_is_for_stream"):
        return hello.purpose != Purpose.MOVE_KEY
    return name in _HELLO_FROM_11 and hello.version < 11


def decode(raw):
    assert checksum(raw[:-CHECKSUM]) == raw[-CHECKSUM:]
    kind, at, values = TYPES[struct.unpack_from("<H", raw)[0]], PREFIX, []
    for field in _FIELDS[kind]:
        if kind is Hello and _is_left_out(Hello._fields[len(values)], Hello(*values)):
            values.append(Hello()[len(values)])
            continue
        # These two are shorter in version 9.
        if kind in (Status, Prospect) and at == len(raw) - CHECKSUM and kind(*values).version == 9:
            values.append(None)
            continue
        if isinstance(field, _Items):
            (count,) = struct.unpack_from("<" + field.count, raw, at)
            field, at = f"{count * field.size}s", at + struct.calcsize(field.count)
        values += struct.unpack_from("<" + field, raw, at)
        at += struct.calcsize(field)
    assert at == len(raw) - CHECKSUM
    return kind(*values)


def payload_bytes(frame):
    if isinstance(frame, Chunk):
        return frame.data.bit_count() * BLOCK
    if isinstance(frame, Patches):
        return frame.size
    if isinstance(frame, StatePart):
        return min(CHUNK, frame.state_bytes - frame.offset)
    return 0


def hello_for(vm, migration=None, **fields):
    """A hello that joins `migration` on a lane that no agent uses, or else begins a new one."""
    if migration:
        fields = {"id": int(migration.id, 16), "attempt": migration.berth, **fields}
    shapes = struct.pack("<QQ", vm.memory, vm.page_bytes if vm.backing == "hugetlb" else BLOCK)
    usual = Hello(lane=LANES_PER_CHANNEL - 1, may_begin=not migration, vm=vm.name.encode())
    return usual._replace(**{"shapes": shapes, **fields})


def tls_context(settings, server=False):
    """For the holder of the certificate in an agent's `settings`. With none, a stranger's."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if server:
        context.num_tickets = 0
    if settings:
        context.load_cert_chain(settings["tls.certificate"], settings["tls.key"])
    return context


class Lane:
    """One blocking TLS connection with an agent. It sends no heartbeats of its own."""

    def __init__(self, connected, settings, server=False):
        connected.settimeout(PATIENCE_S)
        connected.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket = tls_context(settings, server).wrap_socket(connected, server_side=server)

    @classmethod
    def dial(cls, host, settings, hello=None):
        lane = cls(socket.create_connection(host.endpoint[1:3]), settings)
        if hello:
            lane.send(hello)
        return lane

    def send(self, *parts):
        """Sends frames and plain bytes. The agent may hang up meanwhile, as receive() will tell."""
        data = b"".join(part if isinstance(part, bytes) else encode(part) for part in parts)
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            self.socket.sendall(data)

    def _read(self, count):
        data = bytearray()
        while len(data) < count:
            if not (more := self.socket.recv(count - len(data))):
                raise ConnectionError
            data += more
        return bytes(data)

    def receive(self):
        """The next frame, whose payload is dropped, or None once the agent has hung up."""
        try:
            head = self._read(PREFIX)
            frame = decode(head + self._read(bytes_after(head)))
            self._read(payload_bytes(frame))
            return frame
        except (ConnectionError, ssl.SSLError):
            return None

    def expect(self, kind, **fields):
        """Skips frames up to the first of that kind with those fields."""
        while frame := self.receive():
            if isinstance(frame, kind) and frame == frame._replace(**fields):
                return frame
        raise AssertionError(f"the agent hung up before it sent a {kind.__name__} with {fields}")

    def drain(self):
        """All frames until the agent hangs up."""
        with self.socket:
            return list(iter(self.receive, None))
