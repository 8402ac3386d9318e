"""Fault: a frozen signer issues reserved nonces, so a channel node announces nonces that cannot
sign, and a client can still use up the quota of a signer that its owner has stopped.

Expected (docs/policy.md): a frozen replica "refuses everything". Trigger: `nestsig freeze`, and
then a reservation. With `--control` the signer is also cordoned.
"""

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_nestsig
from support.config import get_config_path


def test_frozen_signer_issues_reservations():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        [signer] = cluster.find_processes("signer", "a")
        cluster.wait_until_signing("t")
        for command in ["freeze"] + ["cordon"] * IS_CONTROL:
            require(
                run_nestsig(command, "--config", get_config_path(signer)).returncode == 0,
                f"{command} failed",
            )
        answer = cluster.send_request("PUT", "/v1/nonces/nonce", {"tree": "t", "channel": 1})
        state = cluster.send_request("GET", "/v1/nonces/nonce").get("state")
    check_promise(
        "public_nonce" not in answer,
        f"a frozen signer issued a reservation, whose state is `{state}`",
    )
