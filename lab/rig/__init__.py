"""Starts and stops hosts, links and guests, for tests, benchmarks and the demo.

    with Rig() as rig:
        a, b = rig.host("a"), rig.host("b")
        link = rig.link(b, gbit=1)
        vm = rig.vm({"memory": "256MiB", "page_size": "2MiB", "groups": [...]})
        source, destination = vm.boot(a), vm.expect(b)

        a.migrate(vm.name, link, precopy_passes=0)
        destination.wait("resumed")
        link.fault("reset", channel="urgent")
        b.kill()
        b.start()

        assert a.wait(vm.name).outcome == "completed"
        assert destination.verify()["identical"]
"""

from .api import ApiError
from .host import Endpoint
from .process import RigError, wait_until
from .rig import PROGRAMS, Rig
from .tool import run_tool

__all__ = ["PROGRAMS", "ApiError", "Endpoint", "Rig", "RigError", "run_tool", "wait_until"]
