"""A client of the agent's gRPC API, made from the .proto file at run time."""

import functools
import subprocess
from pathlib import Path
from types import SimpleNamespace

import grpc
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

from .process import PATIENCE_S, RigError

_PROTO = Path(__file__).parents[2] / "proto"


class ApiError(RigError):
    """A call failed. `code` is the status by name, such as "NOT_FOUND"."""

    def __init__(self, error):
        self.code, self.message = error.code().name, error.details()
        super().__init__(f"{self.code}: {self.message}")


@functools.cache
def _service():
    command = ["protoc", "-I", _PROTO, "--include_imports", "-o", "/dev/stdout"]
    command += ["pageferry/v1/agent.proto"]
    pool = descriptor_pool.DescriptorPool()
    for file in descriptor_pb2.FileDescriptorSet.FromString(subprocess.check_output(command)).file:
        pool.Add(file)
    return pool.FindServiceByName("pageferry.v1.Agent"), message_factory.MessageFactory(pool)


def _plain(message):
    """Turns a message into plain attributes. OUTCOME_LOST is "lost", and UNSPECIFIED is None."""

    def convert(field, value):
        if field.enum_type:
            name = field.enum_type.values_by_number[value].name
            return name.partition("_")[2].lower() if value else None
        return _plain(value) if field.message_type else value

    fields = {}
    for field in message.DESCRIPTOR.fields:
        value = getattr(message, field.name)
        repeated = field.label == field.LABEL_REPEATED
        fields[field.name] = (
            [convert(field, v) for v in value] if repeated else convert(field, value)
        )
    return SimpleNamespace(**fields)


class Api:
    """A connection to a host's agent, across restarts. Any thread may use it."""

    def __init__(self, socket):
        self._socket = socket
        self._service, self._factory = _service()
        self._connect()

    def _connect(self):
        options = [("grpc.use_local_subchannel_pool", 1)]
        # Despite its name, this is how long an agent that listens may take to speak: else 20 s.
        options += [("grpc.min_reconnect_backoff_ms", PATIENCE_S * 1000)]
        self.channel = grpc.insecure_channel(f"unix:{self._socket}", options)

    def _failure(self, error):
        # A channel that has lost its agent takes seconds to find the next, unlike a new one.
        if error.code() == grpc.StatusCode.UNAVAILABLE:
            self._connect()
        return ApiError(error)

    def _start(self, kind, name, request, timeout):
        method = self._service.methods_by_name[name]
        request_type = self._factory.GetPrototype(method.input_type)
        reply_type = self._factory.GetPrototype(method.output_type)
        path = f"/{self._service.full_name}/{name}"
        call = kind(path, request_type.SerializeToString, reply_type.FromString)
        return call(request_type(**request), timeout=timeout)

    def call(self, name, timeout=PATIENCE_S, **request):
        try:
            return _plain(self._start(self.channel.unary_unary, name, request, timeout))
        except grpc.RpcError as error:
            raise self._failure(error) from None

    def stream(self, name, timeout=PATIENCE_S, **request):
        try:
            yield from map(_plain, self._start(self.channel.unary_stream, name, request, timeout))
        except grpc.RpcError as error:
            raise self._failure(error) from None
