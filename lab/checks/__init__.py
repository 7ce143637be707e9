"""./dev test: every check as a job in one queue, which CTest runs. See README.md."""

from pathlib import Path

ROOT = Path(__file__).parents[2]
