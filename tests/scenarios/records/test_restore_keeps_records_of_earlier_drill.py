"""Expected: a migration from a stopped coordinator yields exactly its records, or fails. A
signature that was erased before the backup is not served again.

Trigger: an earlier backup was restored into the same PostgreSQL database as a drill, which
storage.md calls harmless. A commitment in it has since been erased, and retention has deleted the
tombstone. With `--control` there is no drill.
"""

import time

from support.api import create_uuid7, get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completion
from support.commands import run_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.postgres import configure_store, start_cluster, start_server, write_url_file
from support.processes import is_ready, restart_with_log


def test_restore_keeps_records_of_earlier_drill():
    with start_cluster("--retention-s", 3, "--allow-counterparty", "--reserved-nonces", 1000) as (
        cluster,
        root,
        stack,
    ):
        [coordinator] = cluster.find_processes("coordinator")
        port, _ = start_server(cluster, stack, root / "primary")
        config, url_file = get_config_path(coordinator), write_url_file(coordinator, [port])

        def copy_into_postgres(name):
            require(
                run_command("store", "backup", "--config", config, "--output", root / name)[0] == 0,
                "the backup failed",
            )
            return run_command(
                "store", "restore", "--input", root / name, "--postgres-url-file", url_file
            )[0]

        session_path = f"/v1/sessions/{(session_id := create_uuid7())}"
        request = create_completion(
            cluster.send_request("PUT", "/v1/nonces/first", {"tree": "t", "channel": 1}), "first"
        )
        require(
            "signature"
            in cluster.send_request("PUT", f"/v1/counterparty-sessions/{session_id}", request),
            "no signature",
        )
        time.sleep(0.5)
        require(IS_CONTROL or copy_into_postgres("drill.backup") == 0, "the drill failed")
        cluster.send_request("DELETE", session_path)
        require(
            wait_until(
                lambda: get_error_code(cluster.send_request("GET", session_path)) == "expired", 15
            ),
            "no expiry",
        )
        cluster.kill_process(coordinator)
        status = copy_into_postgres("final.backup")
        if status != 0:
            print(f"the final restore exited with {status}")
            require(not IS_CONTROL, "the restore was refused")
            return
        configure_store(coordinator, [port], "retention_s = 3")
        require(
            run_command("store", "recover", "--config", config, "--accept-data-loss")[0] == 0,
            "store recover failed",
        )
        restart_with_log(cluster, coordinator)
        require(wait_until(lambda: is_ready(coordinator), 10), "the coordinator is not ready")
        time.sleep(5)
        answer = cluster.send_request("GET", session_path)
        check_promise(
            "signature" not in answer,
            "the final restore exited with 0; the commitment that was erased before the "
            f"backup: {get_error_code(answer) or 'a signature'}",
        )
