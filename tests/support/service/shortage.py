"""What test_shortage.py shares with other tests."""


import pytest
from rig import PROGRAMS

unsanitized = pytest.mark.skipif(
    PROGRAMS.parent.name != "release", reason="a sanitizer has needs of its own, and aborts"
)
