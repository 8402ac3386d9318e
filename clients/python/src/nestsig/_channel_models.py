"""The parameters and results of `ChannelSigner`, and their JSON form."""

from dataclasses import dataclass
from typing import NamedTuple

from ._descriptions import Description, encode_description
from ._errors import InvalidRequestError
from ._models import Json


class FundingId(NamedTuple):
    """One funding transaction of a channel. `sequence` is 0 for the one that opens it."""

    channel: int
    sequence: int


@dataclass(frozen=True, slots=True)
class NewFunding:
    """Our `funding_pubkey`, and the nonce of our first commitment on its output.

    After a splice, `next_nonce` is that of the following commitment.
    """

    id: FundingId
    funding_key: bytes
    nonce: bytes
    next_nonce: bytes | None


@dataclass(frozen=True, slots=True)
class LocalNonces:
    """One entry of `next_local_nonces`.

    After a reconnection during a splice's negotiation, the peer signs the candidate's first
    commitment again with `current_nonce`.
    """

    funding: FundingId
    next_nonce: bytes
    current_nonce: bytes | None


@dataclass(frozen=True, slots=True)
class SigningRequest:
    """The BIP-341 hash of a transaction that spends `funding`, and the counterparty's part.

    `nestsig-approver` needs the `description`, which is checked against `sighash`.
    """

    funding: FundingId
    sighash: bytes
    counterparty_nonce: bytes
    counterparty_signature: bytes | None = None
    policy_data: bytes = b""
    description: Description | None = None


@dataclass(frozen=True, slots=True)
class SigningResult:
    """Our part, and the complete `signature` if the request had a `counterparty_signature`."""

    partial_signature: bytes
    nonce: bytes
    signature: bytes | None


@dataclass(frozen=True, slots=True)
class AcceptedCommitment:
    """The result of `accept_local_commitment`, which `revoke` takes and checks again."""

    channel: int
    number: int


def encode_bytes(name: str, value: bytes, size: int | None = None) -> str:
    try:
        view = memoryview(value)
    except TypeError:
        raise TypeError(f"{name}: expected bytes, got {type(value).__name__}") from None
    if size not in (None, view.nbytes):
        raise InvalidRequestError(f"{name}: expected {size} bytes, got {view.nbytes}")
    return view.hex()


def encode_funding(funding: FundingId) -> Json:
    return FundingId(*funding)._asdict()


def encode_request(request: SigningRequest) -> Json:
    fields = {
        "funding": encode_funding(request.funding),
        "sighash": encode_bytes("sighash", request.sighash, 32),
        "counterparty_nonce": encode_bytes("counterparty_nonce", request.counterparty_nonce, 66),
        "policy_data": encode_bytes("policy_data", request.policy_data),
    }
    if (signature := request.counterparty_signature) is not None:
        fields["counterparty_signature"] = encode_bytes("counterparty_signature", signature, 32)
    if request.description is not None:
        fields["description"] = encode_description(request.description)
    return fields


def parse_optional_bytes(text: str | None) -> bytes | None:
    return None if text is None else bytes.fromhex(text)


def parse_new_funding(reply: Json) -> NewFunding:
    return NewFunding(
        FundingId(**reply["id"]),
        bytes.fromhex(reply["funding_key"]),
        bytes.fromhex(reply["nonce"]),
        parse_optional_bytes(reply["next_nonce"]),
    )


def parse_local_nonces(reply: Json) -> list[LocalNonces]:
    return [
        LocalNonces(
            FundingId(**entry["funding"]),
            bytes.fromhex(entry["next_nonce"]),
            parse_optional_bytes(entry["current_nonce"]),
        )
        for entry in reply
    ]


def parse_signing_result(reply: Json) -> SigningResult:
    return SigningResult(
        bytes.fromhex(reply["partial_signature"]),
        bytes.fromhex(reply["nonce"]),
        parse_optional_bytes(reply["signature"]),
    )
