"""Calls of the HTTP API and summaries of their answers."""

import collections
import contextlib
import http.client
import json
import secrets
import time
import uuid
from urllib.parse import urlparse

from coincurve import PublicKeyXOnly

from support.assertions import require
from support.concurrency import wait_until
from support.processes import read_metric


def open_connection(cluster, coordinator=0, tls=None, timeout=65):
    url = urlparse(cluster.info["coordinators"][coordinator]["http_url"])
    return http.client.HTTPSConnection(
        url.hostname, url.port, context=tls or cluster.tls, timeout=timeout
    )


def send_call(connection, method, path, body=None):
    connection.request(method, path, body and json.dumps(body))
    return json.loads(connection.getresponse().read())


def send_long_request(cluster, method, path, body=None, coordinator=0):
    with contextlib.closing(open_connection(cluster, coordinator)) as connection:
        return send_call(connection, method, path, body)


def sign_as(cluster, tls, session_id, tree="t", **fields):
    return cluster.send_request(
        "PUT", f"/v1/sessions/{session_id}", {"tree": tree, "message": "00", **fields}, tls=tls
    )


def is_signed(cluster, tree="t", session_id=None, id_prefix="", **fields):
    return "signature" in cluster.sign(
        session_id or id_prefix + secrets.token_hex(16), tree, secrets.token_bytes(32), **fields
    )


def can_sign(cluster, timeout_s, id_prefix=""):
    return wait_until(lambda: is_signed(cluster, id_prefix=id_prefix, timeout_ms=500), timeout_s)


def sign_until_recorded(cluster, session_id):
    """Repeat a session of tree `t` until it is signed, and return its signature."""
    answer = {}

    def repeat_session():
        answer.update(cluster.sign(session_id, "t", b"m"))
        return "signature" in answer

    require(wait_until(repeat_session, 15), f"the session {session_id} answers {answer}")
    return answer["signature"]


def sign_sessions(cluster, session_ids, message, coordinator=0):
    """Return the signature or the error code of each session."""
    answers = [cluster.sign(session_id, "t", message, coordinator) for session_id in session_ids]
    return [answer.get("signature") or get_error_code(answer) for answer in answers]


def count_signatures(results):
    return sum(len(result) == 128 for result in results)


def create_uuid7(time_s=None):
    time_ms = int((time_s or time.time()) * 1000)
    return str(uuid.UUID(f"{time_ms:012x}7{secrets.randbits(12):03x}8{secrets.randbits(60):015x}"))


def start_retention_clock(cluster):
    """Make a call with a UUIDv7, from which the waiting period of retention counts."""
    cluster.send_request("GET", f"/v1/sessions/{create_uuid7()}")


def wait_for_horizon(cluster, coordinator):
    """Start the retention clock, and wait until the horizon of `coordinator` is a Unix time.

    During the first `retention_s` seconds, the metric only counts the waiting period.
    """

    def has_horizon():
        start_retention_clock(cluster)
        return read_metric(coordinator, "nestsig_store_horizon_seconds") > 1e9

    require(wait_until(has_horizon, 20), "the store has no horizon")


def verify_signature(public_key, message, answer):
    return "signature" in answer and PublicKeyXOnly(public_key).verify(
        bytes.fromhex(answer["signature"]), message
    )


def get_error_code(answer):
    return answer.get("error", {}).get("code")


def get_culprit_paths(answer):
    return [culprit["path"] for culprit in answer.get("error", {}).get("culprits", [])]


def describe_answer(answer):
    """Return a short form of an answer, such as `signed`, `live` or `failed outer/c:timeout`."""
    if "error" not in answer:
        return answer.get("state") or (
            "signed" if {"signature", "partial_signature"} & answer.keys() else "ok"
        )
    culprits = (
        "/".join(c["path"]) + ":" + c["reason"] for c in answer["error"].get("culprits", [])
    )
    return " ".join([answer["error"]["code"], *culprits])


def count_answers(answers):
    return dict(collections.Counter(map(describe_answer, answers)))
