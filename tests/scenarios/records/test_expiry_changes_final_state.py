"""Expected: a reservation that has signed answers `consumed` until retention deletes it, and an
error afterwards. It never answers `released`, `lost` or `unknown`, which tell a channel node that
its nonce has signed nothing. api.md admits this race.

Trigger: no fault. Queries and releases run while retention deletes the records, with PostgreSQL at
a round-trip time of 20 ms. With `--control` no call runs during the deletion.
"""

import collections
import functools
import operator
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.api import create_uuid7, get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_counterparty_request
from support.postgres import start_cluster, start_on_new_store, start_server
from support.tcp_proxy import TcpProxy

pytestmark = pytest.mark.under_load


def test_expiry_changes_final_state():
    with start_cluster("--allow-counterparty", "--reserved-nonces", 1000) as (cluster, root, stack):
        link = TcpProxy(start_server(cluster, stack, root / "primary")[0])
        start_on_new_store(cluster, [[link.port]], "retention_s = 3")
        nonce_path = f"/v1/nonces/{(nonce_id := create_uuid7())}"
        require(
            "error" not in cluster.send_request("PUT", nonce_path, {"tree": "t", "channel": 1}),
            "no reservation",
        )
        answer = cluster.send_request(
            "PUT",
            "/v1/counterparty-sessions/commitment",
            {**create_counterparty_request(), "nonce_id": nonce_id},
        )
        require("partial_signature" in answer, f"{answer}")
        link.one_way_delay_s = 0.01
        time.sleep(8 if IS_CONTROL else 0)
        deadline = time.monotonic() + 8

        def collect_states(method):
            states = []
            while time.monotonic() < deadline:
                answer = cluster.send_request(method, nonce_path)
                states.append(f"{method} {answer.get('state') or get_error_code(answer)}")
            return states

        with ThreadPoolExecutor(12) as pool:
            counts = collections.Counter(
                functools.reduce(operator.iadd, pool.map(collect_states, ["GET", "DELETE"] * 6), [])
            )
        check_promise(
            not any(state.endswith(("released", "lost", "live", " unknown")) for state in counts),
            f"answers for a reservation that has signed: {dict(counts)}",
        )
