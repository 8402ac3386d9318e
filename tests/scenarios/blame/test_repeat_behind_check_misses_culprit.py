"""Expected: a repeat that joins a waiting session names the node that delays that session.

The signer `a` cannot reach the witness of a reserved nonce, and signs ordinary sessions through
its other witness. A session with that nonce has a timeout of 20 s, and is repeated with 2 s.
`outer` is healthy, 100 ms away and busy with ordinary sessions. The repeat must name `a`.
With `--control`, the first call is left out.
"""

import asyncio
import tomllib

from support.api import count_answers, describe_answer, get_culprit_paths
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import count_states, create_completions
from support.cluster import Cluster, write_small_topology
from support.concurrency import start_thread, wait_until
from support.config import get_config_path
from support.http2 import create_clients, create_sessions, send_at_rate
from support.link_proxy import LinkProxy
from support.processes import get_process, read_metric, reload_process

SESSION_PATH = "/v1/counterparty-sessions/payment"


async def repeat_under_load(cluster: Cluster, body: dict) -> tuple[dict, list[dict]]:
    [client] = create_clients(cluster)
    return await asyncio.gather(
        client.send_call("PUT", SESSION_PATH, {**body, "timeout_ms": 2000}),
        send_at_rate(client, 50, create_sessions("s", 150, timeout_ms=10000)),
    )


def test_repeat_behind_check_misses_culprit() -> None:
    with Cluster(write_small_topology(), "--allow-counterparty") as cluster:
        proxy = LinkProxy(cluster)
        coordinator, signer = get_process(cluster, "coordinator"), get_process(cluster, "a")
        proxy.route_child(coordinator, get_process(cluster, "outer"), 50)
        witnesses = tomllib.loads(get_config_path(signer).read_text())["witnesses"]
        links = {entry["name"]: proxy.route_link(signer, entry["address"]) for entry in witnesses}
        require(reload_process(signer), "`a` has rejected its configuration")
        require(
            wait_until(lambda: read_metric(signer, "nestsig_signer_witness_connected") == 2, 10),
            "`a` has not reconnected to its witnesses",
        )
        cluster.wait_until_signing("t")
        (body,) = create_completions(cluster, 1, timeout_ms=20000)
        [active_link] = [
            link
            for name, link in links.items()
            if read_metric(signer, f'nestsig_signer_witness_active.*"{name}"')
        ]
        proxy.set_mode([active_link], "refuse")
        require(
            wait_until(lambda: count_states(cluster, ["n0"]) == {"unknown": 1}, 10),
            "the reservation does not depend on the active witness",
        )
        cluster.wait_until_signing("t")
        if not IS_CONTROL:
            start_thread(cluster.send_request, "PUT", SESSION_PATH, body)
            require(
                wait_until(lambda: read_metric(coordinator, "nestsig_pending_calls") == 1, 5),
                "the first call has not arrived",
            )
        answer, ordinary_answers = asyncio.run(repeat_under_load(cluster, body))
    outcomes = count_answers(ordinary_answers)
    require(outcomes.keys() == {"signed"}, f"ordinary sessions: {outcomes}")
    check_promise(
        get_culprit_paths(answer) == [["a"]], f"the call answers {describe_answer(answer)}"
    )
