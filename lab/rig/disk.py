"""A disk with no room left."""

_ON_A_FULL_DISK = """
mkdir -p "$0" && cd "$0" && mount -t tmpfs -o size=$1 tmpfs "$0" && cp -r . "$0" || exit
cat /dev/zero >"$0/filler" 2>/dev/null
shift
exec "$@"
"""


def on_a_full_disk(folder, size="256k"):
    """A command to run another under. That one alone sees a copy of `folder` on a full tmpfs."""
    return ["unshare", "--mount", "sh", "-c", _ON_A_FULL_DISK, folder, size]
