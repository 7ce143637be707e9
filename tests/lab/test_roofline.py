"""The trial that holds the data path against the machine's limits."""

import os
import re
import subprocess
import sys

import pytest
from qemu import versions
from rig import PROGRAMS
from roofline import stages, window


@pytest.mark.parametrize(
    "stack, stage",
    [
        ("_copy_to_iter ([kernel.kallsyms]);tcp_recvmsg ([kernel.kallsyms])", "sockets"),
        ("try_to_wake_up ([kernel.kallsyms]);tcp_v4_rcv ([kernel.kallsyms])", "sleeping, waking"),
        ("memset ([kernel.kallsyms]);exc_page_fault ([kernel.kallsyms])", "page faults, other"),
        ("ghash_avx512 (/lib/libIPSec_MB.so.1)", "copies, hash, tags"),
        ("aes_gcm_enc_128_update_sse (/lib/libIPSec_MB.so.1)", "cipher"),
        ("[unknown] (/lib/libssl.so.3)", "TLS's own work"),
        ("pageferry::Crew::is_fit (/bin/pageferry-agent);memcpy (/lib/libc.so.6)", "core and lock"),
    ],
)
def test_a_sample_counts_for_the_stage_that_it_was_in(stack, stage):
    assert stages.stage_of(stack.replace(";", "\n")) == stage


def test_a_window_leaves_out_the_slow_start_and_end_of_a_transfer():
    amounts = iter([0, 0, 5, 10, 50, 90, 95, 99, 100])
    seen = window.watch([os.getpid()] * 2, lambda: (done := next(amounts), done == 100))
    assert seen.amount == 80 and seen.ended > seen.began and min(seen.cpu_s) > 0


@pytest.mark.heavy
@pytest.mark.own_cores
def test_the_trial_prints_every_stage_and_every_rate():
    try:
        versions.program("10", PROGRAMS)
    except versions.NoSuchQemu as error:
        pytest.skip(str(error))
    command = [sys.executable, "-m", "trials", "roofline", "--cores=1", "--runs=1"]
    command += ["--memory=512MiB", "--set=threads.realtime=false", "--set=link.silence=5s"]
    variables = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    done = subprocess.run(command, capture_output=True, text=True, env=variables)
    if "huge pages" in done.stderr:
        pytest.skip(done.stderr)
    assert done.returncode == 0, done.stderr

    def row(name):
        cells = re.search(rf"^{name}\s+([\d./ ]+)$", done.stdout, re.M)[1]
        return [float(cell) for cell in re.split("[ /]+", cells)]

    assert re.match(r"\d\.\d\d GHz, with(out)? VAES", done.stdout)
    assert all(min(row(stage)) > 0 for stage in (stages.BYTES, stages.CIPHER, stages.SOCKETS))
    columns = zip(*map(row, stages.STAGES))
    assert row("all") == pytest.approx(list(map(sum, columns)), abs=0.05)
    rates = ("first pass, Gbit", "multifd with TLS, Gbit", "multifd without TLS, Gbit")
    assert all(min(row(name)[-2:]) > 0 for name in (*rates, "patches, million/s"))
