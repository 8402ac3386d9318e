"""Expected: `sign --recorded-only` does not report the outcome of another request as that of the
given one.

The lookups differ from the recorded requests in `nonce_id`, and in the message of a failed session.
A repeat of either is `conflict`. With `--control`, they equal the recorded requests.
"""

import json

from coincurve import PrivateKey

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_nestsig
from support.python_client import create_client


def test_recorded_only_accepts_other_request():
    def run_sign(*options):
        answer = json.loads(
            run_nestsig(
                "sign", "--cluster", cluster.cluster_file, "--tree", "t", "--json", *options
            ).stdout
        )
        return get_error_code(answer) or f"verified={answer['verified']}"

    point = PrivateKey().public_key.format().hex()
    commitment = [
        "--session-id",
        "commitment-1",
        "--message",
        "00",
        "--channel",
        1,
        "--taproot",
        "bip86",
        "--counterparty-key",
        point,
        "--counterparty-nonce",
        2 * point,
    ]
    with (
        create_two_signer_cluster("--allow-counterparty") as cluster,
        create_client(cluster) as client,
    ):
        client.reserve_nonces({"n1": 1, "n2": 1}, tree="t")
        require(
            run_sign(*commitment, "--nonce-id", "n1") == "verified=True",
            "the session was not signed",
        )
        cluster.inject_fault("a", "corrupt", "--probability", 1)
        require(
            run_sign("--session-id", "payment-1", "--message", "01") == "failed",
            "the session did not fail",
        )
        requests = [
            [*commitment, "--nonce-id", "n1" if IS_CONTROL else "n2"],
            ["--session-id", "payment-1", "--message", "01" if IS_CONTROL else "02"],
        ]
        answers = [
            {"repeat": run_sign(*request), "lookup": run_sign(*request, "--recorded-only")}
            for request in requests
        ]
    check_promise(
        all(answer["lookup"] in (answer["repeat"], "outcome_unknown") for answer in answers),
        f"{answers}",
    )
