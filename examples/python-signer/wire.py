"""Decodes the records of docs/signer-interface.md. A malformed one raises ValueError."""

import enum
from dataclasses import dataclass

from protocol import Selector, parse_nonce, parse_point, require_finite

MAX_MESSAGE_BYTES = 4096
MAX_POLICY_DATA_BYTES = 4096
MAX_NONCE_PATH_BYTES = 16_384
MAX_LABEL_BYTES = 224
MAX_PAGE_ENTRIES = 512


class ParentRecord(enum.IntEnum):
    """The first byte of a record from a parent."""

    HELLO = 1
    REFILL = 2
    COMMIT = 3
    SIGN = 4
    QUERY = 5
    RELEASE = 6
    CANCEL = 7
    REPEAT = 8
    RESERVE = 16
    LIST = 17


class ChildRecord(enum.IntEnum):
    """The first byte of a record to a parent."""

    HELLO = 1
    NONCE = 2
    PARTIAL_SIGNATURE = 3
    NONCE_STATE = 4
    FAILURE = 5
    ANNOUNCEMENT = 7
    PAGE = 11
    RELIST = 12

    def encode_fields(self, *fields: bytes) -> bytes:
        return bytes([self]) + b"".join(fields)


@dataclass(frozen=True)
class Header:
    """The start of a commit or signing request."""

    request_id: bytes
    timeout_us: int
    attempt_id: bytes
    tree_key: bytes


@dataclass(frozen=True)
class SignRequest:
    """The fields of a Sign."""

    header: Header
    nonce_id: bytes
    selector: Selector
    message: bytes
    policy_data: bytes
    nonce_path: bytes


class Reader:
    """A cursor over one frame."""

    def __init__(self, frame: bytes) -> None:
        self.remaining = memoryview(frame)

    def read_bytes(self, size: int) -> bytes:
        if len(self.remaining) < size:
            raise ValueError(f"expected {size} more bytes, got {len(self.remaining)}")
        data, self.remaining = self.remaining[:size], self.remaining[size:]
        return bytes(data)

    def read_integer(self, size: int) -> int:
        return int.from_bytes(self.read_bytes(size))

    def read_prefixed_bytes(self, max_size: int) -> bytes:
        if (size := self.read_integer(4)) > max_size:
            raise ValueError(f"expected a length of at most {max_size}, got {size}")
        return self.read_bytes(size)

    def read_tag(self, maximum: int) -> int:
        if (value := self.read_integer(1)) > maximum:
            raise ValueError(f"expected a tag of at most {maximum}, got {value}")
        return value

    def read_flag(self) -> bool:
        return self.read_tag(1) == 1

    def read_header(self) -> Header:
        return Header(
            self.read_bytes(8), self.read_integer(4), self.read_bytes(16), self.read_bytes(33)
        )

    def read_selector(self) -> Selector:
        channel = self.read_integer(4) if self.read_flag() else None
        taproot_mode = self.read_tag(2)
        merkle_root = self.read_bytes(32 if taproot_mode == 2 else 0) if taproot_mode else None
        counterparty = None
        if self.read_flag():
            key = parse_point(self.read_bytes(64))
            counterparty = key, require_finite(parse_nonce(self.read_bytes(128)))
        return Selector(channel, merkle_root, counterparty)

    def read_sign_request(self) -> SignRequest:
        return SignRequest(
            self.read_header(),
            self.read_bytes(16),
            self.read_selector(),
            self.read_prefixed_bytes(MAX_MESSAGE_BYTES),
            self.read_prefixed_bytes(MAX_POLICY_DATA_BYTES),
            self.read_prefixed_bytes(MAX_NONCE_PATH_BYTES),
        )
