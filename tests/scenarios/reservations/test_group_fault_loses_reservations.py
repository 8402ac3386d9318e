"""The replica of a group that has issued the reservations is killed, restarted or paused, while
sessions and queries use them.

Expected: a group only caches its part of a reservation, so every session is signed by its first
call, within the default timeout of 2 s, and the unused reservations are `live`. Once those are
released and the replica runs again, no node holds one. With `--control`, there is no fault.
"""

import os
import signal
import time

import pytest

from support.api import count_answers, send_long_request, verify_signature
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import build_completion, count_reserved_nonces, count_states, reserve_nonces
from support.cluster import Cluster, write_small_topology
from support.concurrency import start_thread, wait_until
from support.processes import is_ready, suspend_process

SESSION_COUNT = 30
UNUSED_COUNT = 10
SESSION_INTERVAL_S = 0.05
SESSIONS_BEFORE_FAULT = 5


@pytest.mark.parametrize("fault", ["kill", "restart", "pause"])
@pytest.mark.parametrize("group_name", ["outer", "inner"])
def test_group_fault_loses_reservations(group_name: str, fault: str) -> None:
    with Cluster(write_small_topology(), "--allow-counterparty", "--group-replicas", 2) as cluster:
        cluster.wait_until_signing("t")
        nonce_ids = [f"n{index}" for index in range(SESSION_COUNT + UNUSED_COUNT)]
        reservations = reserve_nonces(cluster, "t", nonce_ids)
        completions = {
            nonce_id: build_completion("t", 1, nonce_id, reservations[nonce_id])
            for nonce_id in nonce_ids[:SESSION_COUNT]
        }
        holder = max(cluster.find_processes("group", group_name), key=count_reserved_nonces)
        require(count_reserved_nonces(holder) >= len(nonce_ids) / 2, "no replica is the holder")

        def run_session(nonce_id: str) -> dict:
            body, output_key = completions[nonce_id]
            answer = send_long_request(
                cluster, "PUT", f"/v1/counterparty-sessions/{nonce_id}", body
            )
            is_valid = verify_signature(output_key, bytes.fromhex(body["message"]), answer)
            return answer if is_valid or "error" in answer else {"state": "invalid signature"}

        def inject_fault() -> None:
            if fault == "pause":
                suspend_process(holder)
            else:
                cluster.kill_process(holder)
            if fault == "restart":
                cluster.restart_process(holder)

        unused_ids, joins = nonce_ids[SESSION_COUNT:], []
        for index, nonce_id in enumerate(completions):
            joins.append(start_thread(run_session, nonce_id))
            if index == SESSIONS_BEFORE_FAULT:
                if not IS_CONTROL:
                    inject_fault()
                join_query = start_thread(count_states, cluster, unused_ids)
            time.sleep(SESSION_INTERVAL_S)
        answers = count_answers(join() for join in joins)
        check_promise(answers == {"signed": SESSION_COUNT}, f"{answers=}")

        states = join_query()
        check_promise(states == {"live": UNUSED_COUNT}, f"the unused reservations are {states}")
        releases = count_answers(
            cluster.send_request("DELETE", f"/v1/nonces/{nonce_id}") for nonce_id in unused_ids
        )
        check_promise(releases == {"released": UNUSED_COUNT}, f"{releases=}")

        if holder["pid"] is None:
            cluster.restart_process(holder)
        else:
            os.kill(holder["pid"], signal.SIGCONT)
        require(wait_until(lambda: is_ready(holder), 15), "the replica is not ready again")
        nodes = cluster.find_processes("signer") + cluster.find_processes("group")

        def list_held_counts() -> dict[str, float]:
            counts = {f"{n['name']}.{n['replica']}": count_reserved_nonces(n) for n in nodes}
            return {name: count for name, count in counts.items() if count}

        is_freed = wait_until(lambda: not list_held_counts(), 30)
        check_promise(is_freed, f"the nodes still hold {list_held_counts()}")
