"""Releases that are confirmed while a signer is unreachable must free its quota once its parent has
its new address.

The address of the running signer `b` stops working, and the client releases the 100 reservations
that fill its quota. The operator then configures the working address and reloads the coordinator.
With `--control`, the previous address works again instead.
"""

import time

from support.api import count_answers, describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions, reserve_nonce
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address, replace_text
from support.link_proxy import LinkProxy
from support.processes import get_process, read_metric, reload_process

QUOTA = 100


def test_changed_address_leaks_quota():
    with create_two_signer_cluster("--allow-counterparty", "--reserved-nonces", QUOTA) as cluster:
        proxy, [coordinator], signer = (
            LinkProxy(cluster),
            cluster.find_processes("coordinator"),
            get_process(cluster, "b"),
        )
        old_address = proxy.route_child(coordinator, signer)
        time.sleep(1)
        cluster.wait_until_signing("t")
        nonces = [{"nonce_id": body["nonce_id"]} for body in create_completions(cluster, QUOTA)]
        proxy.set_mode([old_address], "refuse")
        time.sleep(0.5)
        counts = count_answers(
            cluster.send_request("POST", "/v1/nonce-batches/release", {"nonces": nonces})["results"]
        )
        require(counts == {"released": QUOTA}, f"the releases answer {counts}")
        if IS_CONTROL:
            proxy.set_mode([old_address], "pass")
        else:
            replace_text(get_config_path(coordinator), old_address, get_listen_address(signer))
            reload_process(coordinator)
        cluster.wait_until_signing("t")
        count_held = lambda: read_metric(signer, r'nestsig_issued_nonces\{.*kind="reserved"')  # noqa: E731
        wait_until(lambda: count_held() == 0, 10)
        held_count, answer = count_held(), reserve_nonce(cluster, "next")
        check_promise(
            held_count == 0 and "error" not in answer,
            f"b holds {held_count:.0f} of {QUOTA} released reservations; the next "
            f"reservation answers {describe_answer(answer)}",
        )
