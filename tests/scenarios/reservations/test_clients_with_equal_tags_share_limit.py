"""Expected: whatever their names, one of two clients takes at most 15/16 of a signer's quota.

A client's tag is derived from 15 bits of a keyed hash of its name. The scenario selects two names
with equal hashes, and the first client reserves until it is refused. With `--control`, they differ.
"""

import hashlib
import itertools
import secrets

from support.api import describe_answer, open_connection, send_call
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.config import get_config_path
from support.identities import add_client, load_tls_context
from support.processes import get_process

QUOTA = 320


def find_client_names(audit_key):
    key = hashlib.sha256(b"nestsig/reservation-attempt-key\0" + audit_key).digest()

    def compute_tag(name):
        digest = hashlib.sha256(b"nestsig/reservation-family\0" + key + name.encode() + b"\0")
        return (int.from_bytes(digest.digest()[:2]) + 1) % 2**15

    names = (f"client-{index}" for index in itertools.count())
    return [
        next(name for name in names if compute_tag(name) == tag)
        for tag in (2, 3 if IS_CONTROL else 2)
    ]


def test_clients_with_equal_tags_share_limit():
    def reserve_until_refused(tls):
        connection, body = open_connection(cluster, tls=tls), {"tree": "t", "channel": 1}
        for reserved_count in range(QUOTA):
            answer = send_call(connection, "PUT", f"/v1/nonces/{secrets.token_hex(8)}", body)
            if "error" in answer:
                require("quota_exceeded" in describe_answer(answer), f"the answer is {answer}")
                return reserved_count
        return QUOTA

    with create_two_signer_cluster("--allow-counterparty", "--reserved-nonces", QUOTA) as cluster:
        cluster.wait_until_signing("t")
        key_path = get_config_path(get_process(cluster, "coordinator")).with_name("audit.key")
        names = find_client_names(bytes.fromhex(key_path.read_text()))
        contexts = [load_tls_context(add_client(cluster, name).parent) for name in names]
        reserved_counts = list(map(reserve_until_refused, contexts))
        check_promise(
            reserved_counts[1] >= QUOTA // 32,
            f"of a quota of {QUOTA}, the clients get {reserved_counts}",
        )
