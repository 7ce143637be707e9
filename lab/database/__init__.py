"""SQLite on real KVM vCPUs under QEMU, for tests and `./dev bench database`. See README.md."""

from bare import WrongData, why_no_kvm

from .guest import Database
from .image import Shape

__all__ = ["Database", "Shape", "WrongData", "why_no_kvm"]
