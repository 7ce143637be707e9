"""A relay between two agents that reads their frames, and so can stop a migration at an exact spot.

It holds back cargo, or the news of a stage, while heartbeats go on. To both agents the link is up.
"""

import asyncio
import collections
import contextlib
import socket
import threading

from rig import Endpoint, wait_until
from rig.network import loopback_address
from support import wire
from support.wire import Chunk, Request, Stage, Status

CHANNELS = ("urgent", "bulk")


def nothing(frame):
    return False


def final_memory(frame):
    """What completes pages once the VM has paused."""
    return isinstance(frame, wire.CleanRange) or (
        isinstance(frame, (Chunk, wire.Patches)) and frame.final
    )


def all_but(count, cargo):
    """Lets the first `count` frames of that `cargo` pass."""
    left = iter(range(count))
    return lambda frame: cargo(frame) and next(left, None) is None


class Connection:
    """One connection of one lane, and the frames that have crossed it."""

    def __init__(self, channel, to_source):
        self.channel, self.to_source, self.to_destination = channel, to_source, None
        self.open = True
        self.task = None
        self.source_status = self.destination_status = None
        self.delivered, self.answers = [], []
        # Acknowledgements count all that came before, so cargo never overtakes cargo.
        self.held = collections.deque()

    def abort(self):
        self.to_source.transport.abort()
        # Nothing reads from the source yet, and the destination may never finish its handshake.
        if self.open and not self.to_destination:
            self.task.cancel()


class Relay:
    """Migrate to it. It passes for each of the two hosts, and reaches the destination `over`."""

    def __init__(self, source, destination, over=None):
        self.connections = []
        self._source_hears = self._destination_hears = Stage.LOST
        # The latest that each side has really told.
        self.source_stage = self.destination_stage = Stage.PREPARING
        self.closed_channels = ()
        self.answers_after_s = 0  # Each call waits this long, as at a busy destination.
        self.mangle = lambda frame, payload: payload
        self.encode = wire.encode  # Of every frame that passes, either way.
        self._holds = dict.fromkeys(CHANNELS, nothing)
        self._target, self._tls = (over or destination).endpoint, source.tls
        self._as_source = wire.tls_context(source.config) if self._tls else None
        self._as_destination = wire.tls_context(destination.config, True) if self._tls else None

        self._loop = asyncio.new_event_loop()
        self._loop.set_exception_handler(lambda *_: None)
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()
        self._servers, self._tasks = [], set()
        # Migrations that have ended may still call the ports of earlier relays.
        self._address = loopback_address()
        ports = [self._run(self._listen(channel)) for channel in CHANNELS]
        self.endpoint = Endpoint(destination.name, self._address, *ports)

    def hold(self, cargo, channel="all"):
        """From now on, holds the frames of wire.CARGO for which `cargo(frame)` is true."""

        async def change():
            self._holds = {c: cargo if channel in ("all", c) else nothing for c in CHANNELS}
            for connection in self.lanes():
                self._deliver(connection)

        self._run(change())

    def let_hear(self, source=None, destination=None):
        """Sets the latest of its peer's stages that each side is told of."""

        async def change():
            self._source_hears = self._source_hears if source is None else source
            self._destination_hears = destination or self._destination_hears
            for connection in self.lanes():
                self._tell_source(connection)
                self._tell_destination(connection)

        self._run(change())

    def release(self):
        """Holds nothing back any more."""
        self.let_hear(source=Stage.LOST, destination=Stage.LOST)
        self.closed_channels = ()
        self.hold(nothing)

    def inject(self, connection, data):
        """Sends bytes to the source, between two frames."""
        self._loop.call_soon_threadsafe(connection.to_source.write, data)

    def cut(self, channel="all"):
        """Closes connections, and drops the cargo that they hold."""

        async def strike():
            await asyncio.sleep(0)  # One that has just been accepted is not listed before this.
            chosen = [c for c in self.connections if channel in ("all", c.channel)]
            for connection in chosen:
                connection.abort()
            return chosen

        struck = self._run(strike())
        wait_until(lambda: not any(c.open for c in struck), "connections to close")

    def lanes(self, channel="all"):
        """The open connections that the destination has answered."""
        return [
            c for c in self.connections if c.open and c.answers and channel in ("all", c.channel)
        ]

    def delivered(self, kind, channel="all"):
        lanes = [c for c in self.connections if channel in ("all", c.channel)]
        return [frame for c in lanes for frame in c.delivered if isinstance(frame, kind)]

    def answered(self, kind):
        return [frame for c in self.connections for frame in c.answers if isinstance(frame, kind)]

    def requested(self, channel="all"):
        """The pages that have been asked for on the connections that are open now."""
        answers = (frame for c in self.lanes(channel) for frame in c.answers)
        return {frame.page for frame in answers if isinstance(frame, Request)}

    def wait_for_held(self, kind=wire.CARGO):
        def holds():
            return any(isinstance(f, kind) for c in self.lanes() for f, _ in c.held.copy())

        wait_until(holds, "the relay to hold cargo")

    def close(self):
        async def end():
            for server in self._servers:
                server.close()
            while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
                for task in tasks:
                    task.cancel()
                await asyncio.gather(*tasks, return_exceptions=True)

        self._run(end())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def _run(self, work):
        return asyncio.run_coroutine_threadsafe(work, self._loop).result()

    async def _listen(self, channel):
        def accept(reader, writer):
            if not server.is_serving() or channel in self.closed_channels:
                return writer.transport.abort()
            connection = Connection(channel, writer)
            connection.task = asyncio.create_task(self._serve(connection, reader))
            self._tasks.add(connection.task)

        server = await asyncio.start_server(
            accept, self._address, 0, family=socket.AF_INET, ssl=self._as_destination, limit=1 << 20
        )
        self._servers.append(server)
        return server.sockets[0].getsockname()[1]

    async def _serve(self, connection, from_source):
        port = getattr(self._target, f"{connection.channel}_port")
        pumps = []
        try:
            self.connections.append(connection)
            if self.answers_after_s:
                await asyncio.sleep(self.answers_after_s)
            from_destination, connection.to_destination = await asyncio.open_connection(
                self._target.address, port, ssl=self._as_source
            )
            pumps.append(asyncio.create_task(self._forward(connection, from_source)))
            pumps.append(asyncio.create_task(self._backward(connection, from_destination)))
            await asyncio.wait(pumps, return_when=asyncio.FIRST_COMPLETED)
        finally:
            connection.open = False
            for pump in pumps:
                pump.cancel()
            for writer in filter(None, (connection.to_source, connection.to_destination)):
                writer.transport.abort()

    async def _frames(self, reader, writer):
        with contextlib.suppress(OSError, EOFError):
            if not self._tls:
                writer.write(await reader.readexactly(len(wire.GREETING)))
            while True:
                head = await reader.readexactly(wire.PREFIX)
                frame = wire.decode(head + await reader.readexactly(wire.bytes_after(head)))
                size = wire.payload_bytes(frame)
                size += wire.CHECKSUM if size and not self._tls else 0
                yield frame, await reader.readexactly(size)

    async def _forward(self, connection, reader):
        async for frame, payload in self._frames(reader, connection.to_destination):
            if isinstance(frame, wire.CARGO):
                connection.held.append((frame, payload))
                self._deliver(connection)
            elif isinstance(frame, Status):
                connection.source_status = frame
                self.source_stage = max(self.source_stage, frame.stage)
                self._tell_destination(connection)
            else:
                connection.to_destination.write(self.encode(frame))

    async def _backward(self, connection, reader):
        async for frame, _ in self._frames(reader, connection.to_source):
            if not isinstance(frame, wire.Reject):
                connection.answers.append(frame)
            if isinstance(frame, Status):
                connection.destination_status = frame
                self.destination_stage = max(self.destination_stage, frame.stage)
                self._tell_source(connection)
            else:
                connection.to_source.write(self.encode(frame))

    def _tell_source(self, connection):
        self._tell(connection.to_source, connection.destination_status, self._source_hears)

    def _tell_destination(self, connection):
        self._tell(connection.to_destination, connection.source_status, self._destination_hears)

    def _tell(self, writer, status, latest):
        if status:
            writer.write(self.encode(status._replace(stage=min(status.stage, latest))))

    def _deliver(self, connection):
        while connection.held and not self._holds[connection.channel](connection.held[0][0]):
            frame, payload = connection.held.popleft()
            connection.to_destination.write(self.encode(frame) + self.mangle(frame, payload))
            connection.delivered.append(frame)
