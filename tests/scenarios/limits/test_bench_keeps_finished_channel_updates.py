"""Expected: until `nestsig bench` verifies a run, a session takes about 160 bytes, as its `--help`
says.

It compares the process's memory after 5 s and after 25 s of `--channel-updates`, and allows 800
bytes per session. `--control` sends `--counterparty` sessions at the same rate.
"""

import re
import time
from pathlib import Path

import pytest

from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.bench import start_bench
from support.cluster import create_two_signer_cluster

RATE, INTERVAL_S = 3000, 20


def read_resident_bytes(process):
    require(process.poll() is None, f"bench exited with {process.returncode}")
    status = Path(f"/proc/{process.pid}/status").read_text()
    return 1024 * int(re.search(r"RssAnon:\s+(\d+)", status)[1])


@known_issue
@pytest.mark.under_load
def test_bench_keeps_finished_channel_updates():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        mode = "--counterparty" if IS_CONTROL else "--channel-updates"
        process, _ = start_bench(cluster, "t", RATE, 40, mode, "--channels", 1000)
        time.sleep(5)
        initial_bytes = read_resident_bytes(process)
        time.sleep(INTERVAL_S)
        session_bytes = (read_resident_bytes(process) - initial_bytes) // (RATE * INTERVAL_S)
        check_promise(session_bytes <= 800, f"bench has grown by {session_bytes} bytes per session")
