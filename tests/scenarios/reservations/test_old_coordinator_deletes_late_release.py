"""During an upgrade with retention, a coordinator is killed after sending the attempt with a nonce
whose ID is older than the horizon, and a holder is frozen. The client releases the nonce, and
repeats the session a few seconds later on an upgraded coordinator.

Expected: the repeats get a final answer, as after every release that answers `consumed`. With
`--control`, the third coordinator is upgraded too.
"""

import os
import time
from pathlib import Path

import pytest

from support.api import create_uuid7, describe_answer, get_error_code, send_long_request
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import complete_session, create_completion, reserve_nonces
from support.cluster import Cluster, write_small_topology
from support.commands import run_command, run_nestsig
from support.concurrency import start_thread, wait_until
from support.config import get_config_path, set_store_options
from support.link_proxy import LinkProxy
from support.processes import get_process, read_metric, restart_with_log, wait_for_leader

PATH = "/v1/counterparty-sessions/s"


@known_issue
@pytest.mark.skipif("NESTSIG_RELEASED_DIR" not in os.environ, reason="needs an earlier release")
def test_old_coordinator_deletes_late_release() -> None:
    with Cluster(write_small_topology(), "--allow-counterparty", "--coordinators", 3) as cluster:
        coordinators, signer = cluster.find_processes("coordinator"), get_process(cluster, "a")
        if not IS_CONTROL:
            old_binary = Path(os.environ["NESTSIG_RELEASED_DIR"]) / "nestsig-8f30687"
            coordinators[2]["command"][0] = old_binary
        for coordinator in coordinators:
            set_store_options(coordinator, retention_s=4)
            cluster.kill_process(coordinator)
            restart_with_log(cluster, coordinator)
            wait_for_leader(coordinators)
        proxy = LinkProxy(cluster)
        link = proxy.route_child(coordinators[0], get_process(cluster, "outer"))
        cluster.wait_until_signing("t")
        nonce_id = create_uuid7(time.time())
        body = create_completion(reserve_nonces(cluster, "t", [nonce_id])[nonce_id], nonce_id)

        def has_signed() -> bool:
            return read_metric(signer, r'nestsig_issued_nonces.*kind="reserved"') == 0

        def is_release_deleted() -> bool:
            export = run_nestsig("store", "export", "--config", get_config_path(coordinators[1]))
            return export.returncode == 0 and f"released/{nonce_id}" not in export.stdout

        proxy.set_mode([link], "pass", 250)
        start_thread(cluster.send_request, "PUT", PATH, {**body, "timeout_ms": 4000})
        require(wait_until(has_signed, 10, 0.005), "no attempt was sent")
        cluster.kill_process(coordinators[0])
        require(run_command("freeze", "--config", get_config_path(signer))[0] == 0, "no freeze")

        def is_released() -> bool:
            release = send_long_request(cluster, "DELETE", f"/v1/nonces/{nonce_id}", None, 1)
            return release.get("state") == "consumed"

        require(wait_until(is_released, 10), "the release did not answer `consumed`")
        is_deleted = wait_until(is_release_deleted, 10 if IS_CONTROL else 30, 0.5)
        require(is_deleted or IS_CONTROL, "the old coordinator has kept the release")
        answer = complete_session(cluster, "s", body, 1)
    check_promise(get_error_code(answer) == "failed", describe_answer(answer))
