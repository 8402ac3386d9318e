"""A parent is reloaded with another address of the same, running child, while an attempt with a
reserved nonce is in transit to the signer `e` below it. The old address keeps working.

Expected: changing an address loses no reservation, so the session is signed. Revoking the child's
key closes both links, so the session gets no signature, and still no loss. With `--control`, the
reload changes nothing.
"""

from pathlib import Path

import pytest

from support.api import describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import count_states, create_completions, watch_signatures
from support.cluster import Cluster, write_small_topology
from support.commands import run_setup_command
from support.concurrency import start_thread, wait_until
from support.link_proxy import LinkProxy
from support.processes import get_process, read_metric, reload_process

SESSION_PATH = "/v1/counterparty-sessions/payment"


def revoke_child(parent: dict, child: dict) -> None:
    certificate = Path(child["data_dir"], "tls.crt")
    run_setup_command(
        "certificate", "revoke", "--dir", parent["data_dir"], "--certificate", certificate
    )
    require(reload_process(parent), "the reload failed")
    pattern = rf'nestsig_child_connected.*child="{child["name"]}"'
    require(wait_until(lambda: read_metric(parent, pattern) == 0, 10), "the new link stays open")


@pytest.mark.parametrize("is_revoked", [False, True])
@pytest.mark.parametrize(
    ("parent_name", "child_name"), [("coordinator", "outer"), ("outer", "inner")]
)
def test_changed_address_loses_sent_attempts(
    parent_name: str, child_name: str, is_revoked: bool
) -> None:
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        proxy, parent = LinkProxy(cluster), get_process(cluster, parent_name)
        link = proxy.route_child(get_process(cluster, "inner"), get_process(cluster, "e"))
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1, timeout_ms=20000)
        has_signed = watch_signatures(get_process(cluster, "d"))
        proxy.set_mode([link], "hold-up")
        join_session = start_thread(send_long_request, cluster, "PUT", SESSION_PATH, body)
        require(wait_until(has_signed, 10), "the attempt has not reached `d`")
        if IS_CONTROL:
            require(reload_process(parent), "the reload failed")
        else:
            proxy.route_child(parent, get_process(cluster, child_name))
        if is_revoked:
            revoke_child(parent, get_process(cluster, child_name))
        proxy.set_mode([link], "pass")
        answer = describe_answer(join_session())
        [state] = count_states(cluster, ["n0"])
    if is_revoked:
        is_unsigned = answer.startswith(("failed", "outcome_unknown"))
        check_promise(is_unsigned and state != "lost", f"{answer=}, {state=}")
    else:
        check_promise(answer == "signed", f"{answer=}")
