"""Expected: if the query has answered `consumed`, the release does too, since only `unknown` and
`live` can change.

Trigger: the coordinator crashes after a session has claimed its reserved nonce, and before the
session's record. The client queries the nonce. A signer's owner freezes it, the client repeats the
session, and then releases the nonce. With `--control` the crash follows the session's record.
"""

from support.api import describe_answer
from support.assertions import check_promise
from support.channels import complete_session, create_completions
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.config import get_config_path
from support.coordinators import kill_coordinator_after_claim


def test_consumed_reservation_becomes_released() -> None:
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [body], [signer] = create_completions(cluster, 1), cluster.find_processes("signer", "b")
        kill_coordinator_after_claim(cluster, "/v1/counterparty-sessions/first", body)
        first_state = describe_answer(cluster.send_request("GET", "/v1/nonces/n0"))
        run_setup_command("freeze", "--config", get_config_path(signer))
        repeat = describe_answer(complete_session(cluster, "first", body))
        last_state = describe_answer(cluster.send_request("DELETE", "/v1/nonces/n0"))
        check_promise(
            first_state in ("live", "unknown", last_state),
            f"the query answered {first_state}, the repeat {repeat}, and the release {last_state}",
        )
