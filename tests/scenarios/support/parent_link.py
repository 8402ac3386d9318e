"""The parent's side of docs/signer-interface.md, for reserved nonces of a top-level signer."""

import collections
import contextlib
import itertools
import json
import secrets
import socket
import struct
import time
from dataclasses import dataclass
from pathlib import Path

from coincurve import PrivateKey, PublicKey

from support import musig
from support.assertions import check_promise
from support.identities import load_tls_context
from support.processes import get_process

FRAME, PING, PONG = 0, 1, 2
HELLO, COMMIT, SIGN, CANCEL, FETCH = 1, 3, 4, 7, 15
NONCE, PARTIAL_SIGNATURE = 2, 3
REPLY_TYPES = (NONCE, PARTIAL_SIGNATURE, 4, 5, 9)
RECORD_SIZES = {1: 50, 2: 185, 3: 41, 4: 10, 5: 922, 6: 18, 7: 25, 8: 113, 9: 921, 12: 1}
ANNOUNCEMENT_REQUEST = bytes.fromhex(
    "0250929b74c1a04954b78b4b6035e97a5e078a5a0f28ec96d547bfee9ace803ac0"
)
CAPTURE_HEADER_SIZE, RELEASED = len("nestsig-capture-1\n"), 2


def split_records(frame):
    """Yield the type, the request ID and the remaining fields of each reply in a signer's frame."""
    offset = 0
    while offset < len(frame):
        record = frame[offset : offset + RECORD_SIZES[frame[offset]]]
        offset += len(record)
        if record[0] in REPLY_TYPES:
            yield record[0], int.from_bytes(record[1:9]), record[9:]


def read_captured_replies(path):
    """Yield the replies that a signer has released, whether or not they arrived."""
    data, offset = path.read_bytes(), CAPTURE_HEADER_SIZE
    while offset + 21 <= len(data):
        kind, _, _, length = struct.unpack_from(">BQQI", data, offset)
        offset += 21 + length
        if kind == RELEASED and offset <= len(data):
            yield from split_records(data[offset - length : offset])


def encode_point(key):
    return PublicKey(key).format(compressed=False)[1:]


def create_nonce():
    return b"".join(encode_point(PrivateKey().public_key.format()) for _ in range(2))


@dataclass(frozen=True)
class Reservation:
    attempt_id: bytes
    public_nonce: bytes
    digest: bytes


class Parent:
    """Speaks to the processes of the signer `name` with the coordinator's certificate."""

    def __init__(self, cluster, name):
        self.name, self.request_ids = name, itertools.count(1)
        self.tls = load_tls_context(Path(get_process(cluster, "coordinator")["data_dir"]))
        self.tls.set_alpn_protocols(["nestsig-link/1"])
        enrollments = Path(get_process(cluster, name)["data_dir"], "enrollments.jsonl")
        [self.keys] = json.loads(enrollments.read_text())["key_path"]
        self.own_key, self.tree_key = (
            cluster.info["signer_keys"][name],
            cluster.compute_node_key("t"),
        )
        # By request ID, the public nonce and the fields of each Sign.
        self.sign_requests = {}
        # The nonce IDs that any process has given to each reservation.
        self.nonce_ids = collections.defaultdict(set)

    def create_request(self, reservation, message):
        """Return the fields of a Sign that follow the nonce ID."""
        counterparty = encode_point(musig.Counterparty.KEY) + create_nonce()
        selector = b"\1" + (1).to_bytes(4) + b"\1\1" + counterparty
        digests = (reservation.digest if key == self.own_key else bytes(32) for key in self.keys)
        parts = message, b"", create_nonce() + b"".join(digests)
        return selector + b"".join(len(part).to_bytes(4) + part for part in parts)

    def reserve_nonces(self, port, count, timeout_s):
        attempt_ids = [b"rs\0\0" + secrets.token_bytes(8) + (1).to_bytes(4) for _ in range(count)]
        reservations = []
        with Link(self, port, timeout_s) as link:
            request_ids = [link.queue_request(COMMIT, each, b"\1") for each in attempt_ids]
            nonces = link.exchange_records(request_ids, NONCE)
            for attempt_id, nonce in zip(attempt_ids, nonces, strict=True):
                if nonce:
                    reservations.append(Reservation(attempt_id, nonce[16:144], nonce[144:]))
                    self.nonce_ids[reservations[-1]].add(nonce[:16])
        return reservations

    def request_signatures(self, port, requests, timeout_s):
        """Fetch each reservation in the dictionary `requests`, and send its request unless that
        is None. If the Fetch fails, try every earlier nonce ID. Return the number of
        partial signatures.
        """
        with Link(self, port, timeout_s) as link:
            fetch_ids = [
                link.queue_request(FETCH, secrets.token_bytes(16), each.attempt_id + bytes(5))
                for each in requests
            ]
            nonces, sign_ids = link.exchange_records(fetch_ids, NONCE), []
            for nonce, (reservation, fields) in zip(nonces, requests.items(), strict=True):
                nonce_ids = [nonce[:16]] if nonce else list(self.nonce_ids[reservation])
                self.nonce_ids[reservation].update(nonce_ids)
                public_nonce = nonce[16:144] if nonce else reservation.public_nonce
                check_promise(public_nonce == reservation.public_nonce, "a Fetch has another nonce")
                for nonce_id in nonce_ids if fields else []:
                    attempt_id = secrets.token_bytes(16)
                    sign_ids.append(link.queue_request(SIGN, attempt_id, nonce_id + fields))
                    self.sign_requests[sign_ids[-1]] = public_nonce, fields
            return sum(map(bool, link.exchange_records(sign_ids, PARTIAL_SIGNATURE)))
        return 0

    def cancel_reservations(self, port, reservations, timeout_s):
        with Link(self, port, timeout_s) as link:
            link.unsent += b"".join(bytes([CANCEL]) + each.attempt_id for each in reservations)
            heartbeat_id = next(self.request_ids)
            link.unsent += struct.pack(">BQI16x", 5, heartbeat_id, 1_000_000)
            link.exchange_records([heartbeat_id], None)


class Link:
    """One link, whose `with` block ends at the first error of its connection."""

    def __init__(self, parent, port, timeout_s):
        self.parent, self.port, self.timeout_s = parent, port, timeout_s
        self.connection, self.received = None, b""
        self.unsent = bytes([HELLO]) + (2).to_bytes(4) + parent.tree_key + ANNOUNCEMENT_REQUEST

    def __enter__(self):
        return self

    def __exit__(self, error_type, *_):
        if self.connection:
            self.connection.close()
        return error_type is not None and issubclass(error_type, OSError)

    def queue_request(self, record_type, attempt_id, fields):
        request_id = next(self.parent.request_ids)
        header = struct.pack(">BQI", record_type, request_id, 2_000_000) + attempt_id
        self.unsent += header + self.parent.tree_key + fields
        return request_id

    def exchange_records(self, request_ids, expected_type):
        """Send the queued records. Return each request's reply if it has `expected_type`."""
        if not self.connection:
            plain = socket.create_connection(("127.0.0.1", self.port), max(self.timeout_s, 2))
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            host = f"{self.parent.name}.nestsig.internal"
            self.connection = self.parent.tls.wrap_socket(plain, server_hostname=host)
        self.send_message(FRAME, self.unsent)
        self.unsent, replies, deadline = b"", {}, time.monotonic() + self.timeout_s
        with contextlib.suppress(TimeoutError):
            while not replies.keys() >= set(request_ids):
                for record_type, request_id, fields in split_records(self.receive_frame(deadline)):
                    replies[request_id] = fields if record_type == expected_type else None
        return [replies.get(request_id) for request_id in request_ids]

    def send_message(self, kind, payload):
        self.connection.sendall(bytes([kind]) + len(payload).to_bytes(3) + payload)

    def receive_frame(self, deadline):
        while len(self.received) < (size := 4 + int.from_bytes(self.received[1:4])):
            self.connection.settimeout(max(0.001, deadline - time.monotonic()))
            if not (chunk := self.connection.recv(65536)):
                raise ConnectionResetError
            self.received += chunk
        kind, payload, self.received = self.received[0], self.received[4:size], self.received[size:]
        if kind == PING:
            self.send_message(PONG, b"")
        return payload if kind == FRAME else b""
