"""The results of calls, and their conversion from protobuf messages."""

from dataclasses import dataclass
from typing import Literal, cast

from ._messages import Message, get_enum_name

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


def parse_session(session: Message) -> Session:
    return Session(session.signature, session.public_key)


def parse_counterparty_session(session: Message) -> CounterpartySession:
    contribution = (session.public_nonce, session.partial_signature)
    return CounterpartySession(session.signature or None, session.public_key, *contribution)


def parse_nonce_status(status: Message) -> NonceStatus:
    state = cast(NonceState, get_enum_name(status, "state", "NONCE_STATE_"))
    return NonceStatus(status.funding_key, status.public_nonce, state, status.session_id or None)


def parse_culprit(culprit: Message) -> Culprit:
    return Culprit(tuple(culprit.path), culprit.reason, culprit.sealed_report or None)


def parse_child_status(child: Message) -> ChildStatus:
    fault = parse_culprit(child.fault) if child.HasField("fault") else None
    replicas = (ReplicaStatus(replica.state, replica.latency_ms) for replica in child.replicas)
    return ChildStatus(child.name, child.pooled_nonce_count, fault, tuple(replicas))


def parse_tree_status(tree: Message) -> TreeStatus:
    children = tuple(map(parse_child_status, tree.children))
    return TreeStatus(tree.name, tree.plain_public_key, children)
