"""The results of calls, and their conversion from JSON."""

from dataclasses import dataclass
from typing import Any, Literal

JsonObject = dict[str, Any]

Taproot = Literal["bip86"] | bytes
"""A BIP-341 tweak: "bip86", or the 32-byte root of a script tree."""

NonceState = Literal["live", "unknown", "lost", "consumed", "released"]


@dataclass(frozen=True, slots=True)
class Key:
    """A key in x-only form (32 bytes) and with its parity (33 bytes)."""

    public_key: bytes
    plain_public_key: bytes


@dataclass(frozen=True, slots=True)
class Session:
    """A durably recorded BIP-340 signature and its x-only key."""

    signature: bytes
    public_key: bytes


@dataclass(frozen=True, slots=True)
class CounterpartySession:
    """The tree's part of a 2-of-2. `signature` is set if the counterparty's part was given."""

    signature: bytes | None
    public_key: bytes
    public_nonce: bytes
    partial_signature: bytes


@dataclass(frozen=True, slots=True)
class Reservation:
    """What a counterparty needs: the tree's funding key (33 bytes) and public nonce (66 bytes)."""

    funding_key: bytes
    public_nonce: bytes


@dataclass(frozen=True, slots=True)
class NonceStatus(Reservation):
    """A reservation's state. `session_id` names the session that consumed it."""

    state: NonceState
    session_id: str | None


@dataclass(frozen=True, slots=True)
class Culprit:
    """A subtree that is responsible for a failure. `path` is empty for the counterparty."""

    path: tuple[str, ...]
    reason: str


@dataclass(frozen=True, slots=True)
class ReplicaStatus:
    """The health and median signing latency of one replica."""

    state: str
    latency_ms: float


@dataclass(frozen=True, slots=True)
class ChildStatus:
    """A child of a top node. `fault` says why it supplies no nonces."""

    name: str
    pooled_nonce_count: int
    fault: Culprit | None
    replicas: tuple[ReplicaStatus, ...]


@dataclass(frozen=True, slots=True)
class TreeStatus:
    """A tree as its coordinator sees it."""

    name: str
    plain_public_key: bytes
    children: tuple[ChildStatus, ...]


def decode_fields(body: JsonObject, first: str, second: str) -> tuple[bytes, bytes]:
    return bytes.fromhex(body[first]), bytes.fromhex(body[second])


def parse_key(body: JsonObject) -> Key:
    return Key(*decode_fields(body, "public_key", "plain_public_key"))


def parse_session(body: JsonObject) -> Session:
    return Session(*decode_fields(body, "signature", "public_key"))


def parse_counterparty_session(body: JsonObject) -> CounterpartySession:
    signature = bytes.fromhex(body["signature"]) if "signature" in body else None
    contribution = decode_fields(body, "public_nonce", "partial_signature")
    return CounterpartySession(signature, bytes.fromhex(body["public_key"]), *contribution)


def parse_reservation(body: JsonObject) -> Reservation:
    return Reservation(*decode_fields(body, "funding_key", "public_nonce"))


def parse_nonce_status(body: JsonObject) -> NonceStatus:
    reservation = decode_fields(body, "funding_key", "public_nonce")
    return NonceStatus(*reservation, body["state"], body.get("session_id"))


def parse_culprit(body: JsonObject) -> Culprit:
    return Culprit(tuple(body["path"]), body["reason"])


def parse_child_status(body: JsonObject) -> ChildStatus:
    fault = parse_culprit(body["fault"]) if "fault" in body else None
    replicas = (ReplicaStatus(item["state"], item["latency_ms"]) for item in body["replicas"])
    return ChildStatus(body["name"], body["pooled_nonce_count"], fault, tuple(replicas))


def parse_tree_status(body: JsonObject) -> TreeStatus:
    children = tuple(map(parse_child_status, body["children"]))
    return TreeStatus(body["name"], bytes.fromhex(body["plain_public_key"]), children)
