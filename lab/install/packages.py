"""Builds the packages of one release of Debian, in a root that has only what they need."""

import os
import shlex
import shutil
import subprocess
from pathlib import Path

import changes
import suites
from rig import RigError

ROOT = Path(__file__).parents[2]
_SOURCES = "CHANGELOG.md CMakeLists.txt README.md cmake docs include lab packaging proto src"


def mmdebstrap(release: suites.Release, root: Path, options: list[str], hooks: list[str]) -> None:
    # What it mounts in the root must not outlive it.
    command = ["unshare", "--mount", "mmdebstrap", "--quiet", *options]
    command += [f"--customize-hook={hook}" for hook in hooks]
    command += [release.suite, str(root), *suites.sources(release)]
    made = subprocess.run(command, capture_output=True, text=True)
    if made.returncode != 0:
        raise RigError(f"mmdebstrap failed:\n{made.stdout[-4000:]}{made.stderr[-4000:]}")


def build(release: suites.Release, folder: Path, jobs: int) -> None:
    """Replaces `folder` by one with the packages."""
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    commits = changes.git("rev-list", "--count", "HEAD").strip() if (ROOT / ".git").exists() else 0
    # Only the compiler's cache outlives the root, so a second build takes minutes less.
    (cache := ROOT / "build/package/ccache" / release.suite).mkdir(parents=True, exist_ok=True)
    steps = [
        "apt-get -qq build-dep -y /tree/packaging",
        f"CCACHE_DIR=/ccache /tree/packaging/build.sh /out {jobs} {commits}",
        "mkdir /debs && mv /out/*.deb /debs",
    ]
    hooks = [
        f'mkdir "$1/tree" && cd {shlex.quote(str(ROOT))} && cp -a {_SOURCES} "$1/tree"',
        f'mkdir "$1/ccache" && mount --bind {shlex.quote(str(cache))} "$1/ccache"',
        f'chroot "$1" sh -ec {shlex.quote("; ".join(steps))}',
        'umount "$1/ccache"',
        f'cp "$1"/debs/* {shlex.quote(str(folder))}',
    ]
    options = ["--variant=buildd", "--include=ccache,lintian"]
    mmdebstrap(release, Path(os.devnull), options, hooks)
