"""The state behind the optional capabilities. A signer that announces nothing needs none of it."""

import time

ANNOUNCEMENT_REQUEST_KEY = bytes.fromhex(
    "0250929b74c1a04954b78b4b6035e97a5e078a5a0f28ec96d547bfee9ace803ac0"
)
# Repeat, binding and lists.
CAPABILITIES = (1 | 1 << 37 | 1 << 39).to_bytes(8)
MAX_REPLIES = 4096


class ReleasedReplies:
    """The partial signatures and requested nonces that one link has carried, by request ID."""

    def __init__(self) -> None:
        self.entries: dict[bytes, tuple[float, bytes]] = {}

    def keep_reply(self, request_id: bytes, timeout_us: int, record: bytes) -> None:
        self.entries[request_id] = (time.monotonic() + timeout_us / 1e6, record)
        if len(self.entries) > MAX_REPLIES:
            del self.entries[next(iter(self.entries))]

    def find_reply(self, request_id: bytes) -> bytes | None:
        deadline, record = self.entries.get(request_id, (0.0, None))
        return record if time.monotonic() < deadline else None
