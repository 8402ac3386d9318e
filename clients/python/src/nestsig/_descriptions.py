"""What an approver needs to rebuild a channel's transaction. `description.proto` has each field."""

from collections.abc import Sequence
from dataclasses import dataclass, fields, is_dataclass

from ._models import Json


@dataclass(frozen=True, slots=True, kw_only=True)
class Party:
    """What one side sent in `open_channel` or `accept_channel`."""

    revocation_basepoint: bytes
    payment_basepoint: bytes
    delayed_payment_basepoint: bytes
    htlc_basepoint: bytes
    to_self_delay: int
    dust_limit_sat: int


@dataclass(frozen=True, slots=True, kw_only=True)
class ChannelParameters:
    """What is fixed for one funding output. `funding_txid` has the order of `funding_created`."""

    funding_txid: bytes
    funding_output_index: int
    capacity_sat: int
    is_opener: bool
    local: Party
    remote: Party


@dataclass(frozen=True, slots=True, kw_only=True)
class Htlc:
    """An HTLC of a commitment. We pay an outgoing one."""

    is_outgoing: bool
    amount_msat: int
    payment_hash: bytes
    cltv_expiry: int


@dataclass(frozen=True, slots=True, kw_only=True)
class Commitment:
    """We can publish a local one. `local_balance_msat` is always ours, before fee and anchors."""

    is_local: bool
    number: int
    per_commitment_point: bytes
    feerate_per_kw: int
    local_balance_msat: int
    remote_balance_msat: int
    htlcs: Sequence[Htlc] = ()


@dataclass(frozen=True, slots=True)
class Close:
    """The unsigned closing transaction."""

    transaction: bytes


@dataclass(frozen=True, slots=True)
class Splice:
    """The splice transaction as a version 0 PSBT, with a `witness_utxo` for every input."""

    psbt: bytes


@dataclass(frozen=True, slots=True)
class Description:
    """A transaction that spends the funding output of `channel`."""

    channel: ChannelParameters
    transaction: Commitment | Close | Splice


def encode_value(value: object) -> object:
    if is_dataclass(value):
        return {field.name: encode_value(getattr(value, field.name)) for field in fields(value)}
    if isinstance(value, bytes | bytearray | memoryview):
        return value.hex()
    if isinstance(value, Sequence) and not isinstance(value, str):
        return [encode_value(item) for item in value]
    if isinstance(value, int):
        return value
    raise TypeError(f"description: expected bytes or int, got {type(value).__name__}")


def encode_description(description: Description) -> Json:
    transaction = description.transaction
    for name, kind in (("commitment", Commitment), ("close", Close), ("splice", Splice)):
        if isinstance(transaction, kind):
            channel = encode_value(description.channel)
            return {"channel": channel, "transaction": {name: encode_value(transaction)}}
    actual = type(transaction).__name__
    raise TypeError(f"transaction: expected Commitment, Close or Splice, got {actual}")
