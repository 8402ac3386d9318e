"""Expected: a coordinator serves nothing from a log in which a synced, acknowledged commit is
damaged. Intact later commits follow the damage, so it is no torn tail.

Trigger: the site loses power, so all processes restart and each file keeps only what was synced,
and one byte of a commit that was synced about 300 ms earlier is damaged. With `--control` the power
loss damages nothing.
"""

import re
import secrets
from pathlib import Path

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_store_directory
from support.disk_faults import FaultyDisk
from support.processes import is_ready, restart_with_log
from support.store_witnesses import find_store_witnesses


def test_damaged_synced_log_passes_as_torn_tail():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        disk, store = FaultyDisk(cluster, coordinator), get_store_directory(coordinator)
        disk.stop_process()
        disk.start_process(FAULT_STORE_DIRECTORY=str(Path(coordinator["data_dir"]).resolve()))
        cluster.wait_until_signing("t")

        def list_synced_watermarks():
            return re.findall(r"NESTSIG_WATERMARK \d+ (\w{64})", disk.journal_path.read_text())

        def sign_until(predicate, timeout_s):
            wait_until(
                lambda: cluster.sign(secrets.token_hex(16), "t", b"m") and predicate(), timeout_s
            )

        sync_count = len(list_synced_watermarks())
        sign_until(lambda: len(list_synced_watermarks()) > sync_count, 3)
        cluster.sign("payment", "t", b"pay alice")["signature"]
        sign_until(lambda: False, 0.3)
        disk.stop_process()
        for process in [*cluster.find_processes("signer"), *find_store_witnesses(cluster)]:
            cluster.kill_process(process)
            restart_with_log(cluster, process)
        for watermark in list_synced_watermarks()[-1:]:
            (store / "NESTSIG_WATERMARK").write_bytes(bytes.fromhex(watermark))
        [log_path] = [path for path in store.glob("*.log") if b"payment" in path.read_bytes()]
        log = bytearray(log_path.read_bytes())
        offset = log.index(b"payment")
        if not IS_CONTROL:
            log[offset] ^= 1
            log_path.write_bytes(log)

        disk.start_process()
        is_serving = wait_until(lambda: is_ready(coordinator), 5)
        answer = cluster.sign("payment", "t", b"pay bob")
        check_promise(
            "signature" not in answer,
            f"{log.count(b'commit_number', offset) - 1} intact commits follow the session's; "
            f"ready: {is_serving}; "
            "the confirmed ID with another message: "
            f"{get_error_code(answer) or 'a second signature'}",
        )
