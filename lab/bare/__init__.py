"""What the guests without a kernel have in common. See README.md."""

from .guest import KVM, BareGuest, Command, Memory, WrongData, allocated, why_no_kvm

__all__ = ["KVM", "BareGuest", "Command", "Memory", "WrongData", "allocated", "why_no_kvm"]
