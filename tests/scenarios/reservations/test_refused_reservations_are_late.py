"""A reservation that a healthy signer refuses must fail with that signer's reason, and not as late.

Either 300 reservations arrive at a full quota at once, or the only replica of a signer is
cordoned. With `--control`, the batches are small, and the cordon is lifted.
"""

from support.api import count_answers, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_nestsig
from support.config import get_config_path
from support.processes import get_process


def reserve_batch(cluster, prefix, count):
    nonces = [{"nonce_id": f"{prefix}{index}", "tree": "t", "channel": 1} for index in range(count)]
    reply = send_long_request(cluster, "POST", "/v1/nonce-batches/reserve", {"nonces": nonces})
    return count_answers(reply["results"])


def test_reservations_beyond_a_quota_are_late():
    with create_two_signer_cluster("--allow-counterparty", "--reserved-nonces", 20) as cluster:
        cluster.wait_until_signing("t")
        require(reserve_batch(cluster, "n", 20) == {"ok": 20}, "the quota was not filled")
        answers = reserve_batch(cluster, "m", 20 if IS_CONTROL else 300)
    check_promise(
        set(answers) <= {"failed a:quota_exceeded", "failed b:quota_exceeded"}, f"{answers}"
    )


def test_reservation_at_a_cordon_is_late():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        cluster.wait_until_signing("t")
        for command in ["cordon", "uncordon"] if IS_CONTROL else ["cordon"]:
            result = run_nestsig(command, "--config", get_config_path(get_process(cluster, "a")))
            require(result.returncode == 0, f"{command} has failed")
        answers = reserve_batch(cluster, "n", 1)
    check_promise(set(answers) == {"ok" if IS_CONTROL else "failed a:refused"}, f"{answers}")
