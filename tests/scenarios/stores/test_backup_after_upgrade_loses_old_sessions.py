"""Expected: a restored backup has every session that was answered well before the backup began,
also one that release ceed05a4 has recorded.

One in 256 write intents of that release has a higher key than every intent of this one. So it
outlasts its acknowledgement, and `store recover` discards its records as unconfirmed. Restarts of
the store witnesses stand in for a backup that is more than 65,536 commits old.

With `--control`, this release records the early sessions too.
"""

import re
import time

import pytest

from support.api import count_answers, open_connection, send_call
from support.assertions import IS_CONTROL, check_promise, require
from support.bench import sign_at_least, start_bench
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, find_release, run_setup_command
from support.config import get_config_path, replace_text
from support.processes import stop_process
from support.recovery import recover_store, restore_backup
from support.store_witnesses import find_store_witnesses, start_processes

OLD_BINARY = find_release("ceed05a4")
pytestmark = [pytest.mark.under_load, pytest.mark.skipif(not OLD_BINARY, reason="needs ceed05a4")]

HIGH_INTENT_PATTERN = rb"(?s)\x00intent(\xff.{15})"
LOAD_DURATION_S = 40


def write_backup(coordinator, path):
    """Return the content of the new backup."""
    path.unlink(missing_ok=True)
    config_path = get_config_path(coordinator)
    run_setup_command("store", "backup", "--config", config_path, "--unencrypted", "--output", path)
    return path.read_bytes()


def upgrade_process(cluster, process):
    stop_process(process)
    process["command"][0] = BINARY
    start_processes(cluster, [process])


def test_backup_after_upgrade_loses_old_sessions():
    cluster = create_two_signer_cluster("--max-batch-delay-us", 0)
    cluster.command[0] = BINARY if IS_CONTROL else OLD_BINARY
    with cluster:
        [coordinator] = cluster.find_processes("coordinator")
        backup_path = get_config_path(coordinator).with_name("records.backup")
        early_sessions, intent_ids = [], []
        while not intent_ids:
            require(len(early_sessions) < 10_000, "no intent's ID starts with 0xff")
            early_sessions += sign_at_least(cluster, 100, 150, 1)
            intent_ids = re.findall(HIGH_INTENT_PATTERN, write_backup(coordinator, backup_path))
        upgrade_process(cluster, coordinator)

        # An ID that occurs once is a key without an acknowledgement.
        bench, _ = start_bench(cluster, "t", 600, LOAD_DURATION_S)
        time.sleep(2)
        while bench.poll() is None:
            content = write_backup(coordinator, backup_path)
            counts = set(map(content.count, intent_ids))
            if 1 in counts or counts == {0}:
                break
        print(f"the early intents occur {counts} times in the backup")
        bench.kill()
        for witness in find_store_witnesses(cluster):
            sign_at_least(cluster, 100, 150, 1)
            upgrade_process(cluster, witness)

        restore_backup(coordinator, backup_path)
        output = recover_store(coordinator, "--id-prefix", "second-")
        print(output)
        line = re.search(r'repeated_erasures = "\w+"', output)[0]
        replace_text(get_config_path(coordinator), "[store]\n", f"[store]\n{line}\n")
        start_processes(cluster, [coordinator])
        connection = open_connection(cluster)
        lost = [
            answer
            for entry in early_sessions
            for answer in [send_call(connection, "GET", f"/v1/sessions/{entry['session_id']}")]
            if answer.get("signature") != entry["signature"]
        ]
    check_promise(
        not lost,
        f"of {len(early_sessions)} sessions from before the upgrade, "
        f"these answer {count_answers(lost)} after the restore",
    )
