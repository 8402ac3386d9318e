"""Fault: signers that started without a tree for counterparties gain one by SIGHUP.

Expected: they reserve nonces, although their pools are in use. With `--control`, they restart.
"""

from support.assertions import IS_CONTROL, check_promise, require
from support.channels import complete_session, create_completion, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.config import get_config_path, replace_text
from support.processes import reload_process, restart_and_wait

ALLOWED, FORBIDDEN = '"allow_counterparty":true', '"allow_counterparty":false'


def test_reload_allows_counterparty_without_quota():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        for signer in cluster.find_processes("signer"):
            path = get_config_path(signer).with_name("enrollments.jsonl")
            replace_text(path, ALLOWED, FORBIDDEN)
            replace_text(get_config_path(signer), "pooled = 65536", "pooled = 128")
            restart_and_wait(cluster, signer)
            replace_text(path, FORBIDDEN, ALLOWED)
            if IS_CONTROL:
                restart_and_wait(cluster, signer)
            require(reload_process(signer), "the reload failed")
        cluster.wait_until_signing("t")
        for index in range(200):
            reservation = reserve_nonce(cluster, f"n{index}")
            check_promise("public_nonce" in reservation, f"reservation {index}: {reservation}")
        answer = complete_session(cluster, "s", create_completion(reservation, f"n{index}"))
    check_promise("signature" in answer, f"the session answers {answer}")
