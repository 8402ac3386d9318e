"""Expected: `nonce watch` does not print `lost` for a reservation that has signed.

It watches two reservations. A session consumes the second, retention deletes it, and a signer's
restart then loses the first. Unless `is_watched_early`, the command starts after the deletion. With
`--control`, the store has no retention period.
"""

import json
import subprocess
from pathlib import Path

import pytest

from support.api import create_uuid7, describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completion, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.commands import BINARY
from support.concurrency import wait_until
from support.config import append_text, get_config_path, set_store_options
from support.processes import restart_and_wait


@pytest.mark.parametrize("is_watched_early", [True, False])
def test_nonce_watch_reports_consumed_nonce_as_lost(is_watched_early):
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        if not IS_CONTROL:
            set_store_options(coordinator, retention_s=25)
        append_text(get_config_path(coordinator), '\n[audit_log]\nfile = "audit.jsonl"\n')
        restart_and_wait(cluster, coordinator)
        cluster.wait_until_signing("t")
        lost_id, consumed_id = "lost-nonce", create_uuid7()
        request = create_completion(reserve_nonce(cluster, consumed_id), consumed_id)
        require("public_nonce" in reserve_nonce(cluster, lost_id), "the reservation failed")
        command = [BINARY, "nonce", "watch", "--cluster", cluster.cluster_file, "--json"]
        command += ["--tree=t", lost_id, consumed_id]

        def wait_for_queries(count):
            log_path = Path(coordinator["data_dir"]) / "audit.jsonl"
            end_count = log_path.read_text().count(lost_id) + count
            require(
                wait_until(lambda: log_path.read_text().count(lost_id) >= end_count, 30),
                "the command sends no queries",
            )

        def get_state():
            return describe_answer(cluster.send_request("GET", f"/v1/nonces/{consumed_id}"))

        if is_watched_early:
            watch = cluster.spawn(command, subprocess.PIPE)
            wait_for_queries(4)
        answer = cluster.send_request("PUT", "/v1/counterparty-sessions/s1", request)
        require("signature" in answer, f"the session was not signed: {answer}")
        if is_watched_early:
            wait_for_queries(4)
            require(get_state() == "consumed", "the reservation expired before it was queried")
        expected_state = "consumed" if IS_CONTROL else "expired"
        require(wait_until(lambda: get_state() == expected_state, 60), f"it is {get_state()}")
        if not is_watched_early:
            watch = cluster.spawn(command, subprocess.PIPE)
        restart_and_wait(cluster, cluster.find_processes("signer", "a")[0])
        lines = watch.communicate(timeout=20)[0].splitlines()
    lost_ids = [json.loads(line)["nonce_id"] for line in lines]
    check_promise(lost_ids == [lost_id], f"{consumed_id} has signed, and the output is {lines}")
