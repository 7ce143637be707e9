"""Files that many rigs need, and that are built only when their inputs have changed."""

import hashlib
import shutil
import tempfile
from collections.abc import Callable, Iterable
from pathlib import Path

_CACHE = Path(__file__).parents[2] / "build/built"


def copy_built(to: Path, inputs: Iterable[Path], build: Callable[[Path], object]) -> Path:
    """Writes to `to` the file that build(file) makes of `inputs`, and returns `to`."""
    stamps = [(str(file), file.stat().st_ctime_ns) for file in inputs]
    kept = _CACHE / f"{hashlib.sha256(repr(stamps).encode()).hexdigest()[:16]}-{to.name}"
    if not kept.exists():
        _CACHE.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=_CACHE) as folder:
            build(draft := Path(folder, to.name))
            draft.replace(kept)
    shutil.copy(kept, to)
    return to
