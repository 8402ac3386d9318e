"""A parent sends the same requests to the signer `a` and to the group `g`, which both announce that
they are replicated: a Commit of a reserved nonce, a Sign whose nonce path has a wrong digest, a
Fetch, and a valid Sign.

Expected: both answer with the same types and sizes of records (promise 5). With `--control`, the
Sign with the wrong digest is left out.
"""

import itertools
import secrets
import time
from pathlib import Path
from types import SimpleNamespace

from support import musig
from support.assertions import IS_CONTROL, check_promise, require
from support.child_proxy import ANNOUNCEMENT, HELLO, split_child_records
from support.concurrency import wait_until
from support.config import get_listen_address
from support.identities import load_tls_context
from support.parent_link import COMMIT, FETCH, FRAME, SIGN, Link, create_nonce, encode_point
from support.processes import get_process
from support.tables import create_table_cluster, wait_for_members
from support.tcp_proxy import parse_port

REPLICATED = 1 << 43
TIMEOUT_S = 5


def create_request(cluster, name, digest):
    """Return the fields of a Sign that follow the nonce ID."""
    counterparty = encode_point(musig.Counterparty.KEY) + create_nonce()
    selector = b"\1" + (1).to_bytes(4) + b"\1\1" + counterparty
    names = sorted("ag", key=cluster.compute_node_key)
    path = create_nonce() + b"".join(digest if each == name else bytes(32) for each in names)
    return selector + b"".join(len(part).to_bytes(4) + part for part in (b"m", b"", path))


def send_request(link, record_type, attempt_id, fields):
    """Return the whole record that answers the request."""
    request_id = link.queue_request(record_type, attempt_id, fields).to_bytes(8)
    link.send_message(FRAME, link.unsent)
    link.unsent, deadline = b"", time.monotonic() + TIMEOUT_S
    while True:
        for record in split_child_records(link.receive_frame(deadline)):
            if record[0] not in (HELLO, ANNOUNCEMENT) and record[1:9] == request_id:
                return record


def probe_child(cluster, name):
    """Return the type and size of each reply, or None unless the child announces replication."""
    tls = load_tls_context(Path(get_process(cluster, "coordinator")["data_dir"]))
    tls.set_alpn_protocols(["nestsig-link/1"])
    parent = SimpleNamespace(
        name=name, tls=tls, tree_key=cluster.compute_node_key("t"), request_ids=itertools.count(1)
    )
    port = parse_port(get_listen_address(get_process(cluster, name)))
    with Link(parent, port, TIMEOUT_S) as link:
        link.exchange_records([], None)
        if not int.from_bytes(link.receive_frame(time.monotonic() + TIMEOUT_S)[1:9]) & REPLICATED:
            return None
        attempt_id = secrets.token_bytes(16)
        replies = [send_request(link, COMMIT, attempt_id, b"\1")]
        nonce_id, digest = replies[0][9:25], replies[0][153:]
        if not IS_CONTROL:
            fields = nonce_id + create_request(cluster, name, secrets.token_bytes(32))
            replies.append(send_request(link, SIGN, secrets.token_bytes(16), fields))
        replies.append(send_request(link, FETCH, secrets.token_bytes(16), attempt_id + bytes(5)))
        fields = nonce_id + create_request(cluster, name, digest)
        replies.append(send_request(link, SIGN, secrets.token_bytes(16), fields))
        return [(reply[0], len(reply)) for reply in replies]
    return None


def test_invalid_request_reveals_group() -> None:
    with create_table_cluster() as cluster:
        wait_for_members(cluster.find_processes("signer"))
        shapes = {}

        def has_probed_both():
            shapes.update({name: probe_child(cluster, name) for name in "ag"})
            return all(shapes.values())

        require(wait_until(has_probed_both, 20), "a child does not announce replication")
        check_promise(
            shapes["a"] == shapes["g"],
            f"the (type, size) of the replies: signer {shapes['a']}, group {shapes['g']}",
        )
