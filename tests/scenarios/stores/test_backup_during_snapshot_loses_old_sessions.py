"""Expected: a restored backup has every session that was answered well before the backup began,
also if a member was receiving a snapshot at that time.

During a snapshot the leader deletes no write intents. Beyond 16,384 of them, a coordinator no
longer acknowledges all new ones, and `store recover` discards the records of those as unconfirmed.
A link of limited bandwidth stands in for a large store, and batches without a delay shorten the
run. Restarts of the store witnesses stand in for a backup that is more than 65,536 commits old.

`--control` omits the limit of the bandwidth, so the snapshot ends at once.
"""

import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.api import count_answers, open_connection, send_call
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.bench import finish_bench, sign_at_least, start_bench
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.config import get_config_path, get_store_directory, replace_text
from support.processes import find_leader_index, restart_with_log, stop_process, wait_for_leader
from support.raft_snapshots import limit_bandwidth, prepare_emptied_member, remove_bandwidth_limit
from support.recovery import create_backup
from support.store_witnesses import find_store_witnesses, start_processes

LOAD_DURATION_S, MIN_AGE_S = 120, 10


def get_id_time_s(session_id):
    return int(session_id[-36:-23].replace("-", ""), 16) / 1000


def read_sessions(cluster, session_ids):
    def read_part(part):
        connection = open_connection(cluster)
        return {key: send_call(connection, "GET", f"/v1/sessions/{key}") for key in part}

    with ThreadPoolExecutor(8) as pool:
        parts = pool.map(read_part, (session_ids[index::8] for index in range(8)))
        return {key: answer for part in parts for key, answer in part.items()}


@known_issue
@pytest.mark.under_load
def test_backup_during_snapshot_loses_old_sessions():
    with create_two_signer_cluster("--coordinators", 3, "--max-batch-delay-us", 0) as cluster:
        members = cluster.find_processes("coordinator")
        emptied = prepare_emptied_member(cluster, 100_000, log_retention_s=5)
        limit_bandwidth(emptied, 10_000 if IS_CONTROL else 4)
        restart_with_log(cluster, emptied)
        bench = start_bench(cluster, "t", 1500, LOAD_DURATION_S + 5, "--link-delay-ms", 20)
        time.sleep(LOAD_DURATION_S)
        backup_time_s = time.time()
        backup_path = create_backup(members[find_leader_index(members)])
        signatures = {
            entry["session_id"]: entry["signature"]
            for entry in finish_bench(bench)
            if entry.get("signature")
            and get_id_time_s(entry["session_id"]) < backup_time_s - MIN_AGE_S
        }
        require(len(signatures) > 40_000, f"only {len(signatures)} sessions were signed")
        remove_bandwidth_limit()
        finish_bench(start_bench(cluster, "t", 500, 2, "--link-delay-ms", 0))
        for witness in find_store_witnesses(cluster):
            stop_process(witness)
            start_processes(cluster, [witness])
            sign_at_least(cluster, 100, 500, 1)

        for member in members:
            stop_process(member)
        for member in members[1:]:
            shutil.rmtree(get_store_directory(member))
            get_store_directory(member).mkdir(mode=0o700)
        output = run_setup_command(
            *("store", "revert", "--config", get_config_path(members[0])),
            *("--input", backup_path, "--accept-data-loss", "--id-prefix", "second-"),
        )
        print(output)
        line = re.search(r'repeated_erasures = "\w+"', output)[0]
        for member in members:
            replace_text(get_config_path(member), "[store]\n", f"[store]\n{line}\n")
            restart_with_log(cluster, member)
        wait_for_leader(members)

        answers = read_sessions(cluster, list(signatures)[::8])
        lost = {
            key: answer
            for key, answer in answers.items()
            if answer.get("signature") != signatures[key]
        }
        ages_s = sorted(round(backup_time_s - get_id_time_s(key)) for key in lost) or [0]
        print(f"{len(lost)} of {len(answers)} sampled sessions are lost")
        check_promise(
            not lost,
            f"of {len(answers)} sampled sessions, these were signed {ages_s[0]} to "
            f"{ages_s[-1]} s before the backup, "
            f"and answer {count_answers(lost.values())} after its restore",
        )
