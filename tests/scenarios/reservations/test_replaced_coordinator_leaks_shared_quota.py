"""Expected: the channels can reserve again, since step 5 restarts the replicas to free the quota
that the new key cannot release.

Trigger: the operator follows "A compromised coordinator" in docs/runbook.md: a new audit key, new
enrollments, a restart of every signer replica, and the store of an earlier backup. Three replicas
of each signer share the reservations, which the channels have made since that backup. With
`--control` the replicas do not share their reservations.
"""

import json
import shutil
import tempfile
from pathlib import Path

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.channels import reserve_nonce, reserve_nonces
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path
from support.processes import is_ready, restart_with_log, stop_process
from support.recovery import create_backup
from support.signer_replicas import list_reserved_counts
from support.tables import TABLE_OPTIONS, wait_until_ready

# A thousandth of the default quota, and of the brief's channels.
QUOTA, CHANNEL_COUNT = 160, 120


def replace_audit_key(coordinator, signers):
    directory = Path(tempfile.mkdtemp()) / "auditor"
    public_key = run_setup_command("audit", "create", "--dir", directory)
    shutil.copy(directory / "audit.key", Path(coordinator["data_dir"]) / "audit.key")
    for signer in signers:
        path = Path(signer["data_dir"]) / "enrollments.jsonl"
        enrollment = json.loads(path.read_text()) | {"audit_public_key": public_key}
        path.write_text(json.dumps(enrollment) + "\n")


@known_issue
def test_replaced_coordinator_leaks_shared_quota() -> None:
    options = ["--reserved-nonces", QUOTA, *["--local-reservations"] * IS_CONTROL]
    with create_two_signer_cluster(*TABLE_OPTIONS, *options) as cluster:
        [coordinator], signers = map(cluster.find_processes, ("coordinator", "signer"))
        cluster.wait_until_signing("t")
        backup_path = create_backup(coordinator)
        old_ids = [f"old-{index}" for index in range(CHANNEL_COUNT)]
        reserve_nonces(cluster, "t", old_ids)

        cluster.kill_process(coordinator)
        replace_audit_key(coordinator, signers)
        for signer in signers:
            stop_process(signer)
            restart_with_log(cluster, signer)
            wait_until_ready(signers)
        run_setup_command(
            *("store", "revert", "--config", get_config_path(coordinator), "--accept-data-loss"),
            *("--input", backup_path, "--id-prefix", "new-"),
        )
        restart_with_log(cluster, coordinator)
        require(wait_until(lambda: is_ready(coordinator), 20), "the coordinator is not ready")
        cluster.wait_until_signing("t", id_prefix="new-")

        releases = [cluster.send_request("DELETE", f"/v1/nonces/{id_}") for id_ in old_ids]
        wait_until(lambda: not any(list_reserved_counts(signers)), 15)
        counts = list_reserved_counts(signers)
        answers = count_answers(
            reserve_nonce(cluster, f"new-{index}") for index in range(CHANNEL_COUNT)
        )
        check_promise(
            answers == {"ok": CHANNEL_COUNT},
            f"after the releases ({count_answers(releases)}), the replicas held {counts} of "
            f"{QUOTA} reservations, and {CHANNEL_COUNT} new ones answered {answers}",
        )
