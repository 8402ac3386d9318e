"""Reservations and the sessions that consume them."""

import collections
import secrets

from support import musig
from support.api import get_error_code, send_long_request
from support.assertions import require
from support.concurrency import wait_until
from support.processes import read_metric


def reserve_nonce(cluster, nonce_id, coordinator=0, **fields):
    return send_long_request(
        cluster, "PUT", f"/v1/nonces/{nonce_id}", {"tree": "t", "channel": 1, **fields}, coordinator
    )


def reserve_nonces(cluster, tree, nonce_ids, coordinator=0):
    items = [{"nonce_id": nonce_id, "tree": tree, "channel": 1} for nonce_id in nonce_ids]
    results = cluster.send_request(
        "POST", "/v1/nonce-batches/reserve", {"nonces": items}, coordinator
    )["results"]
    require(
        all("public_nonce" in result for result in results), f"a reservation failed: {results[:1]}"
    )
    return dict(zip(nonce_ids, results, strict=False))


def complete_session(cluster, session_id, body, coordinator=0):
    """Repeat a counterparty session until its answer is final, for up to 30 s. Return the last."""
    path = f"/v1/counterparty-sessions/{session_id}"

    answers = []

    def has_final_answer():
        answers.append(send_long_request(cluster, "PUT", path, body, coordinator))
        return get_error_code(answers[-1]) not in ("outcome_unknown", "overloaded")

    wait_until(has_final_answer, 30)
    return answers[-1]


def count_states(cluster, nonce_ids, coordinator=0):
    body = {"nonces": [{"nonce_id": nonce_id} for nonce_id in nonce_ids]}
    results = cluster.send_request("POST", "/v1/nonce-batches/query", body, coordinator)["results"]
    return collections.Counter(result.get("state") or get_error_code(result) for result in results)


def count_reserved_nonces(process):
    """Return the reservations of a signer or group, including those whose reply it keeps."""
    return read_metric(process, r'nestsig_issued_nonces.*kind="reserved"')


def watch_signatures(*signers, count=1):
    """Return a predicate for whether each of `signers` has sent `count` further signatures."""

    def count_signatures(signer):
        return read_metric(signer, "nestsig_signer_partial_signatures_total")

    targets = [(signer, count_signatures(signer) + count) for signer in signers]
    return lambda: all(count_signatures(signer) >= target for signer, target in targets)


def get_epoch(cluster, tree, coordinator=0):
    return cluster.send_request("GET", f"/v1/trees/{tree}/nonce-epoch", None, coordinator).get(
        "epoch"
    )


def create_counterparty_request(tree="t", channel=1):
    """Return the body of a counterparty session without the counterparty's partial signature."""
    peer = musig.Counterparty()
    return {
        "tree": tree,
        "channel": channel,
        "message": secrets.token_hex(32),
        "taproot": "bip86",
        "counterparty_key": peer.KEY.hex(),
        "counterparty_nonce": b"".join(peer.nonce).hex(),
    }


def build_completion(tree, channel, nonce_id, reservation, **fields):
    """Return the body of a session that consumes `reservation`, and its x-only output key."""
    peer, message = musig.Counterparty(), secrets.token_bytes(32)
    funding_key, public_nonce = (
        bytes.fromhex(reservation[name]) for name in ("funding_key", "public_nonce")
    )
    partial_signature = peer.compute_partial_signature(funding_key, public_nonce, message)
    body = {
        "tree": tree,
        "channel": channel,
        "message": message.hex(),
        "taproot": "bip86",
        "nonce_id": nonce_id,
        "counterparty_key": peer.KEY.hex(),
        "counterparty_nonce": b"".join(peer.nonce).hex(),
        "counterparty_partial_signature": partial_signature.hex(),
        **fields,
    }
    return body, peer.derive_keys(funding_key)[1][1:]


def create_completion(reservation, nonce_id, **fields):
    """Return the body of a session that consumes `reservation` of channel 1 in tree `t`."""
    return build_completion("t", 1, nonce_id, reservation, **fields)[0]


def create_completions(cluster, count, **fields):
    """Reserve the nonces `n0` and up, and return the body of a session for each."""
    nonces = [{"nonce_id": f"n{index}", "tree": "t", "channel": 1} for index in range(count)]
    results = [
        result
        for offset in range(0, count, 100)
        for result in send_long_request(
            cluster,
            "POST",
            "/v1/nonce-batches/reserve",
            {"nonces": nonces[offset : offset + 100], "timeout_ms": 10000},
        )["results"]
    ]
    require(all("public_nonce" in result for result in results), "a reservation failed")
    return [
        create_completion(result, nonce["nonce_id"], **fields)
        for nonce, result in zip(nonces, results, strict=False)
    ]
