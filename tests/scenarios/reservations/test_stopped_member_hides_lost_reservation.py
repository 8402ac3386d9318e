"""Expected: a replicated store of three members tolerates the failure of one. A reservation whose
only holder has restarted and answers is `lost`, and its session is `nonce_lost`.

One member is down. The signer `a` restarts, and then the other two members do, one at a time, as in
a rolling restart. With --control the third member keeps running.
"""

from support.api import describe_answer, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import count_reserved_nonces, create_completions
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import get_process, is_ready, restart_and_wait, stop_process


def test_stopped_member_hides_lost_reservation():
    with create_two_signer_cluster("--allow-counterparty", "--coordinators", 3) as cluster:
        cluster.wait_until_signing("t")
        *survivors, third = cluster.find_processes("coordinator")
        [body] = create_completions(cluster, 1)
        if not IS_CONTROL:
            cluster.kill_process(third)
        cluster.wait_until_signing("t")
        restart_and_wait(cluster, get_process(cluster, "a"))
        for member in survivors:
            stop_process(member)
            cluster.restart_process(member)
            require(wait_until(lambda: all(map(is_ready, survivors)), 30), "a member is not ready")
        cluster.wait_until_signing("t")

        def query_states():
            answers = (cluster.send_request("GET", "/v1/nonces/n0", None, i) for i in (0, 1))
            return list(map(describe_answer, answers))

        wait_until(lambda: "lost" in query_states(), 20, 0.5)
        states = query_states()
        answer = describe_answer(
            send_long_request(cluster, "PUT", "/v1/counterparty-sessions/s0", body)
        )
        held_count = count_reserved_nonces(get_process(cluster, "b"))
    check_promise(
        states == ["lost", "lost"] and answer == "nonce_lost a:nonce_lost",
        f"20 s after the restarts the members answer {states}, the session answers {answer!r}, "
        f"and the signer b holds {held_count:.0f} reservations",
    )
