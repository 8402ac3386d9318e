"""Expected: `--recorded-only` gives a definite answer on a healthy cluster, and does not call a
correct reply invalid.

The closer of a channel has signed the counterparty's transaction. After a crash it looks up its
next request, which adds `counterparty_partial_signature`, but which it had not yet sent. Any result
or error other than `outcome_unknown` passes. With `--control` that request was sent before.
"""

import json

from support import musig
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_counterparty_request
from support.cluster import create_two_signer_cluster
from support.commands import run_nestsig


def test_recorded_only_rejects_incomplete_record():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        peer, path = musig.Counterparty(), "/v1/counterparty-sessions/s1"
        request = create_counterparty_request() | {"counterparty_nonce": b"".join(peer.nonce).hex()}
        record = cluster.send_request("PUT", path, request)
        require("partial_signature" in record, f"the session was not signed: {record}")
        key = cluster.send_request("GET", "/v1/trees/t/funding-key?channel=1")["funding_key"]
        values = map(bytes.fromhex, (key, record["public_nonce"], request["message"]))
        request["counterparty_partial_signature"] = peer.compute_partial_signature(*values).hex()
        if IS_CONTROL:
            require("signature" in cluster.send_request("PUT", path, request), "no completion")

        options = [f"--{name.replace('_', '-')}={value}" for name, value in request.items()]
        options += ["--cluster", cluster.cluster_file, "--session-id=s1", "--json"]
        answer = json.loads(run_nestsig("sign", "--recorded-only", *options).stdout)
        require("signature" in cluster.send_request("PUT", path, request), "the request is invalid")
    check_promise(
        answer.get("error", {}).get("code") != "outcome_unknown",
        f"the lookup of a recorded session on a healthy cluster answered {answer}",
    )
