"""Fault: the coordinator is killed during `EraseSession` of a counterparty session. Afterwards
`GetSession` answers `erased`, but a repeat of the session returns its partial signature, which also
stays in the store.

Expected: once any call has answered `erased` for an ID, no later call returns its result. Syncs
take 200 ms, so that the kill falls between the erasure's two writes. With `--control` the
coordinator is killed after the erasure.
"""

import threading
import time

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_counterparty_request
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path
from support.disk_faults import FaultyDisk


def test_interrupted_erasure_serves_result():
    with create_two_signer_cluster("--allow-counterparty", "--reserved-nonces", 1000) as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        disk = FaultyDisk(cluster, coordinator)
        disk.stop_process()
        disk.start_process()
        cluster.wait_until_signing("t")
        request = create_counterparty_request()
        first = cluster.send_request("PUT", "/v1/counterparty-sessions/commitment", request)
        require("partial_signature" in first, f"{first}")
        time.sleep(0.5)
        disk.set_faults(sync_delay_ms=200)
        erasure = threading.Thread(
            target=cluster.send_request, args=("DELETE", "/v1/sessions/commitment")
        )
        erasure.start()
        time.sleep(1.5 if IS_CONTROL else 0.1)
        disk.stop_process()
        erasure.join()
        disk.set_faults()
        disk.start_process()
        cluster.wait_until_signing("t")
        lookup = (
            get_error_code(cluster.send_request("GET", "/v1/sessions/commitment")) or "the result"
        )
        repeat = cluster.send_request("PUT", "/v1/counterparty-sessions/commitment", request)
        is_served = repeat.get("partial_signature") == first["partial_signature"]
        _, export = run_command("store", "export", "--config", get_config_path(coordinator))
        check_promise(
            lookup != "erased" or (not is_served and first["partial_signature"] not in export),
            f"GetSession answers {lookup}; a later repeat answers "
            f"{'the partial signature' if is_served else get_error_code(repeat)};"
            " the store "
            f"{'still holds' if first['partial_signature'] in export else 'does not hold'} it",
        )
