"""The signer `e` holds an attempt with a reserved nonce. A reload removes the address of the
top-level group's replica that has the attempt, and the client repeats its call.

Expected (promise 4): each repeat names that leaf. With `--control`, the reload changes nothing.
"""

from support.api import count_answers, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import count_reserved_nonces, create_completions, watch_signatures
from support.cluster import Cluster, write_small_topology
from support.concurrency import start_thread, wait_until
from support.config import get_config_path, get_listen_address, replace_text
from support.processes import get_process, reload_process

PATH = "/v1/counterparty-sessions/payment"


def test_removed_address_hides_late_leaf() -> None:
    with Cluster(write_small_topology(), "--allow-counterparty", "--group-replicas", 2) as cluster:
        coordinator = get_process(cluster, "coordinator")
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1, timeout_ms=2000)
        [holder] = filter(count_reserved_nonces, cluster.find_processes("group", "outer"))
        cluster.inject_fault("e", "hold", "--probability", 1, "--delay-ms", 30000)
        has_sibling_signed = watch_signatures(get_process(cluster, "d"))
        start_thread(cluster.send_request, "PUT", PATH, {**body, "timeout_ms": 20000})
        require(wait_until(has_sibling_signed, 10), "no attempt was sent")
        if not IS_CONTROL:
            address = f'"{get_listen_address(holder)}"'
            list_entry = f", {address}" if holder["replica"] else f"{address}, "
            replace_text(get_config_path(coordinator), list_entry, "")
        require(reload_process(coordinator), "the reload failed")
        answers = count_answers(send_long_request(cluster, "PUT", PATH, body) for _ in range(4))
    check_promise(
        all("outer/inner/e:" in answer for answer in answers), f"the repeats answer {answers}"
    )
