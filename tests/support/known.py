"""Tests of docs/known-issues.md and docs/limits.md, which are expected to fail at one assertion.

    @known_issue("a cordoned host takes VMs")
    def test_a_cordoned_host_takes_no_vm(fleet):
        ...
        with the_known_issue():
            assert refused

Any other failure fails the test, and so does a pass.
"""

import contextlib

import pytest


class KnownIssue(AssertionError):
    pass


def known_issue(reason, is_certain=True):
    """Only a time that is missed is not certain, since a faster machine may keep it."""
    return pytest.mark.xfail(reason=reason, raises=KnownIssue, strict=is_certain)


@contextlib.contextmanager
def the_known_issue():
    try:
        yield
    except AssertionError as error:
        raise KnownIssue(*error.args) from error
