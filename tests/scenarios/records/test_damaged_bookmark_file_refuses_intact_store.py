"""One flipped bit makes the bookmark file name a position that never existed.

Expected: the coordinator serves the intact store. With `--control`, no bit is flipped.
"""

import time
from pathlib import Path

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import is_ready, read_log_tail, restart_with_log, stop_process


def test_damaged_bookmark_file_refuses_intact_store():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        expected = cluster.sign("payment", "t", b"first")["signature"]
        time.sleep(0.5)
        stop_process(coordinator)
        path = Path(coordinator["data_dir"]) / "store.bookmark"
        content = bytearray(path.read_bytes())
        if not IS_CONTROL:
            content[39] ^= 1
        path.write_bytes(content)
        restart_with_log(cluster, coordinator)
        wait_until(lambda: is_ready(coordinator), 5)
        answer, log = cluster.sign("payment", "t", b"first"), read_log_tail(coordinator, 100)
    errors = [line for line in log.splitlines() if "error" in line.lower()]
    check_promise(
        answer.get("signature") == expected,
        f"the intact store answers {get_error_code(answer)}: {errors[:1]}",
    )
