"""A disk with no room left."""

# An agent that was killed in a write leaves a draft, whose room the next one would use again.
_ON_A_FULL_DISK = """
mkdir -p "$0" && cd "$0" || exit
kib=$(($(du -sk . | cut -f 1) + 256))
mount -t tmpfs -o size=${kib}k tmpfs "$0" && cp -r . "$0" || exit
find "$0" -name '*.draft' -type f -exec truncate -s 0 {} + || exit
cat /dev/zero >"$0/filler" 2>/dev/null
exec "$@"
"""


def on_a_full_disk(folder):
    """A command to run another under. That one alone sees a copy of `folder` on a full tmpfs."""
    return ["unshare", "--mount", "sh", "-c", _ON_A_FULL_DISK, folder]
