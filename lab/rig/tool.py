"""What the lab's command-line tools share."""

import signal
import sys

from .process import RigError


def run_tool(main):
    """Exits with what main() returns. Ctrl-C and SIGTERM unwind it, so that its rig cleans up."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        sys.exit(main())
    except RigError as error:
        sys.exit(f"FAILED: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
