"""Expected: `ListNonces` has every live reservation of the caller, or the call fails.

Trigger: the coordinator gets a new audit key, and the signers are enrolled for it and restarted in
turn, as in "A compromised coordinator" of docs/runbook.md. Their replicas share the reservations,
so those stay live. With `--control` the audit key stays.
"""

import json
import shutil
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import count_states, reserve_nonces
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.concurrency import wait_until
from support.processes import restart_with_log, stop_process
from support.store_witnesses import start_processes
from support.tables import TABLE_OPTIONS, wait_for_members

NONCE_IDS = [f"n{index}" for index in range(20)]


def install_audit_key(cluster, coordinator, signers):
    directory = Path(cluster.directory.name) / "auditor"
    public_key = run_setup_command("audit", "create", "--dir", directory)
    shutil.copy(directory / "audit.key", Path(coordinator["data_dir"]) / "audit.key")
    for signer in signers:
        path = Path(signer["data_dir"]) / "enrollments.jsonl"
        enrollment = json.loads(path.read_text()) | {"audit_public_key": public_key}
        path.write_text(json.dumps(enrollment) + "\n")


@known_issue
def test_new_audit_key_empties_nonce_list():
    with create_two_signer_cluster(*TABLE_OPTIONS) as cluster:
        [coordinator], signers = map(cluster.find_processes, ("coordinator", "signer"))
        reserve_nonces(cluster, "t", NONCE_IDS)
        stop_process(coordinator)
        if not IS_CONTROL:
            install_audit_key(cluster, coordinator, signers)
        for signer in signers:
            stop_process(signer)
            restart_with_log(cluster, signer)
            wait_for_members(signers)
        start_processes(cluster, [coordinator])
        cluster.wait_until_signing("t")

        has_settled = wait_until(lambda: "unknown" not in count_states(cluster, NONCE_IDS), 10)
        require(has_settled, "a reservation stays unknown")
        live_count = count_states(cluster, NONCE_IDS)["live"]
        page = cluster.send_request("GET", "/v1/trees/t/nonces")
        check_promise(
            "error" in page or len(page.get("nonce_ids", [])) == live_count,
            f"{live_count} reservations answer live, but the only page is {page}",
        )
