"""A release that has answered `not_found` must not destroy a reservation that is made afterwards
under the same nonce ID.

A reservation fails while a signer is down. The client releases its ID, as docs/payment-channels.md
demands, and repeats the ID, as docs/api.md allows. No process restarts after that, so each
confirmed reservation must stay `live` and complete a commitment. A refusal to reserve the released
ID is also correct. With `--control`, the reservation after the release has a new ID.

Case 1: the reservation follows the release at once, with two replicas of a group. No fault occurs.
Case 2: the reservation follows 2 s later on another coordinator. Afterwards a link of the first
coordinator reconnects.
"""

import collections
import os
import signal
import time

from support.api import get_error_code, open_connection, send_call, verify_signature
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import build_completion, count_states, get_epoch
from support.cluster import Cluster, write_topology

TOPOLOGY = write_topology(["a", "b", "c"], {"g": ["b", "c"]}, {"t": ["a", "g"]})
NONCE_COUNT = 20


def reserve_again(connection, nonce_id, reservations):
    nonce_id += "-new" if IS_CONTROL else ""
    answer = send_call(connection, "PUT", f"/v1/nonces/{nonce_id}", {"tree": "t", "channel": 1})
    if "public_nonce" in answer:
        reservations[nonce_id] = answer


def count_failed_completions(cluster, reservations):
    outcomes = collections.Counter()
    for nonce_id, reservation in reservations.items():
        body, key = build_completion("t", 1, nonce_id, reservation)
        answer = cluster.send_request("PUT", f"/v1/counterparty-sessions/s-{nonce_id}", body)
        if not verify_signature(key, bytes.fromhex(body["message"]), answer):
            culprits = answer.get("error", {}).get("culprits", [])
            outcomes[
                get_error_code(answer), *("/".join(culprit["path"]) for culprit in culprits)
            ] += 1
    return outcomes


def run_without_fault():
    with Cluster(TOPOLOGY, "--allow-counterparty", "--group-replicas", 2) as cluster:
        cluster.wait_until_signing("t")
        connection, reservations = open_connection(cluster), {}
        epoch = get_epoch(cluster, "t")
        for index in range(NONCE_COUNT):
            require(
                get_error_code(send_call(connection, "DELETE", f"/v1/nonces/n{index}"))
                == "not_found",
                "expected not_found",
            )
            reserve_again(connection, f"n{index}", reservations)
            time.sleep(0.05)
        time.sleep(0.5)
        failures = count_failed_completions(cluster, reservations)
        print(
            f"case 1: {len(reservations)} confirmed, failures {dict(failures)}, epoch "
            f"changed: {epoch != get_epoch(cluster, 't')}"
        )
        return failures.total(), len(reservations)


def run_with_reconnection():
    with Cluster(TOPOLOGY, "--allow-counterparty", "--coordinators", 3) as cluster:
        cluster.wait_until_signing("t")
        [signer], coordinator = (
            cluster.find_processes("signer", "b"),
            cluster.find_processes("coordinator")[0],
        )
        cluster.kill_process(signer)
        items = [
            {"nonce_id": f"n{index}", "tree": "t", "channel": 1} for index in range(NONCE_COUNT)
        ]
        results = cluster.send_request("POST", "/v1/nonce-batches/reserve", {"nonces": items})[
            "results"
        ]
        require(all("error" in result for result in results), "expected every reservation to fail")
        cluster.restart_process(signer)
        cluster.wait_until_signing("t")
        cluster.send_request(
            "POST",
            "/v1/nonce-batches/release",
            {"nonces": [{"nonce_id": item["nonce_id"]} for item in items]},
        )
        time.sleep(2)
        connection, reservations = open_connection(cluster, 1), {}
        for item in items:
            reserve_again(connection, item["nonce_id"], reservations)
        time.sleep(1)
        epoch, states = (
            get_epoch(cluster, "t", 1),
            reservations and count_states(cluster, reservations, 1),
        )
        # The children close the links of a parent that is silent for 3 to 4 s.
        os.kill(coordinator["pid"], signal.SIGSTOP)
        time.sleep(5)
        os.kill(coordinator["pid"], signal.SIGCONT)
        time.sleep(2)
        cluster.wait_until_signing("t")
        failures = count_failed_completions(cluster, reservations)
        print(
            f"case 2: {dict(states)} before the reconnection, failures {dict(failures)}, "
            f"epoch changed: {epoch != get_epoch(cluster, 't', 1)}"
        )
        return failures.total(), len(reservations)


def test_stale_release_destroys_reservation():
    results = [run_without_fault(), run_with_reconnection()]
    check_promise(
        not any((failure_count for failure_count, _ in results)),
        "confirmed reservations that could not sign: {} of {} without a fault, "
        "{} of {} after a reconnection".format(*results[0], *results[1]),
    )
