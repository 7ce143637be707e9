"""What the lab's command-line tools share."""

import json
import signal
import sys

from .process import RigError


def _setting(text):
    key, _, value = text.partition("=")
    try:
        return key, json.loads(value)
    except ValueError:
        return key, value


def add_settings_option(parser):
    """Adds --set, which collects pairs of an agent's key and its value."""
    about = "a setting for both agents, such as link.bulk_lanes=2; may be repeated"
    parser.add_argument(
        "--set", type=_setting, action="append", default=[], metavar="KEY=VALUE", help=about
    )


def run_tool(main):
    """Exits with what main() returns. Ctrl-C and SIGTERM unwind it, so that its rig cleans up."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        sys.exit(main())
    except RigError as error:
        sys.exit(f"FAILED: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
