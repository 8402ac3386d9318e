"""Expected: a call with a valid counterparty part never blames the counterparty.

It arrives while a call with a wrong part, under the same session ID, waits for a distant
PostgreSQL server. Its own timeout then ends while it waits for that server too.
With `--control`, the first call is left out.
"""

from support.api import describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import complete_session, create_completions
from support.concurrency import start_thread, wait_until
from support.link_proxy import LinkProxy
from support.postgres import start_cluster, start_on_new_store, start_server
from support.processes import read_metric
from support.tcp_proxy import parse_port

SESSION_PATH = "/v1/counterparty-sessions/payment"


def test_repeat_inherits_counterparty_culprit() -> None:
    with start_cluster("--allow-counterparty") as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        proxy = LinkProxy(cluster)
        link = proxy.send_command(target=f"127.0.0.1:{port}")
        [coordinator] = start_on_new_store(cluster, [[parse_port(link)]])
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1, timeout_ms=4000)

        def start_call(body: dict, pending_count: int):
            join_call = start_thread(send_long_request, cluster, "PUT", SESSION_PATH, body)
            is_pending = wait_until(
                lambda: read_metric(coordinator, "nestsig_pending_calls") == pending_count, 5
            )
            require(is_pending, f"expected {pending_count} pending calls")
            return join_call

        proxy.set_mode([link], "hold")
        if not IS_CONTROL:
            join_first = start_call({**body, "counterparty_partial_signature": "01" * 32}, 1)
        join_second = start_call(body, 1 if IS_CONTROL else 2)
        proxy.set_mode([link], "pass", 300)
        if not IS_CONTROL:
            first_answer = describe_answer(join_first())
            require(first_answer.startswith("invalid_request"), f"{first_answer=}")
            proxy.set_mode([link], "hold")
        answer = describe_answer(join_second())
        proxy.set_mode([link], "pass")
        require("signature" in complete_session(cluster, "payment", body), "the part is invalid")
    check_promise("invalid_counterparty" not in answer, f"the call answers {answer}")
