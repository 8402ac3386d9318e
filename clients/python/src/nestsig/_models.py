"""The results of calls, and their conversion from the JSON form of the API."""

from dataclasses import dataclass, field, replace
from typing import Any, Literal, TypeAlias

Json: TypeAlias = Any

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
    """A reservation's state. `session_id` names the session that consumed it.

    With pins, `funding_key` is verified for the `tree` and `channel` that the coordinator names.
    """

    state: NonceState
    session_id: str | None
    tree: str | None = field(default=None, compare=False)
    channel: int | None = field(default=None, compare=False)
    at_risk: bool = field(default=False, compare=False)
    """Whether the only holder of a part is silent or cordoned."""


@dataclass(frozen=True, slots=True)
class NoncePage:
    """Reservations by their IDs. Any page may be empty, and the last has no `next_page_token`."""

    nonces: dict[str, NonceStatus]
    next_page_token: bytes | None


@dataclass(frozen=True, slots=True)
class Culprit:
    """A subtree that is responsible for a failure. `path` is empty for the counterparty."""

    path: tuple[str, ...]
    reason: str
    sealed_report: bytes | None = None
    """With the reason "undisclosed": the input of `nestsig audit open`."""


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


def parse_bytes(fields: Json, *names: str) -> list[bytes]:
    return [bytes.fromhex(fields.get(name, "")) for name in names]


def parse_key(key: Json) -> Key:
    return Key(*parse_bytes(key, "public_key", "plain_public_key"))


def parse_session(session: Json) -> Session:
    return Session(*parse_bytes(session, "signature", "public_key"))


def parse_counterparty_session(session: Json) -> CounterpartySession:
    names = ("signature", "public_key", "public_nonce", "partial_signature")
    signature, *other_fields = parse_bytes(session, *names)
    return CounterpartySession(signature or None, *other_fields)


def parse_reservation(reservation: Json) -> Reservation:
    return Reservation(*parse_bytes(reservation, "funding_key", "public_nonce"))


def parse_nonce_status(status: Json) -> NonceStatus:
    funding_key, public_nonce = parse_bytes(status, "funding_key", "public_nonce")
    optional_fields = map(status.get, ("session_id", "tree", "channel"))
    parsed = NonceStatus(funding_key, public_nonce, status["state"], *optional_fields)
    return replace(parsed, at_risk=True) if status.get("at_risk") else parsed


def parse_nonce_page(page: Json) -> NoncePage:
    nonces = {nonce_id: parse_nonce_status(status) for nonce_id, status in page["nonces"]}
    return NoncePage(nonces, bytes(page["next_page_token"] or b"") or None)


def parse_culprit(culprit: Json) -> Culprit:
    [sealed_report] = parse_bytes(culprit, "sealed_report")
    return Culprit(tuple(culprit["path"]), culprit["reason"], sealed_report or None)


def parse_child_status(child: Json) -> ChildStatus:
    fault = parse_culprit(child["fault"]) if "fault" in child else None
    replicas = (ReplicaStatus(item["state"], item["latency_ms"]) for item in child["replicas"])
    return ChildStatus(child["name"], child["pooled_nonce_count"], fault, tuple(replicas))


def parse_tree_status(tree: Json) -> TreeStatus:
    children = tuple(map(parse_child_status, tree["children"]))
    return TreeStatus(tree["name"], bytes.fromhex(tree["plain_public_key"]), children)
