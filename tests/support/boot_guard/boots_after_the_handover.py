"""What test_boots_after_the_handover.py shares with other tests."""

import shutil

from support.fenced import end


def lose_the_ledger(move, how):
    move.a.kill()
    move.a.kill_keepers()
    end(move.leaving)
    if how == "the host reboots":
        for folder in "moves", "shown", "left":
            shutil.rmtree(f"{move.a.vmm_socket}.{folder}", ignore_errors=True)
    move.a.start()
