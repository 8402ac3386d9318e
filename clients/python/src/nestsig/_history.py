"""The results of `list_sessions` and `explain_session`."""

from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Literal

from ._errors import InvalidRequestError
from ._models import Culprit, Json, parse_culprit

EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
MILLISECOND = timedelta(milliseconds=1)


@dataclass(frozen=True, slots=True)
class SessionDetails:
    """A recorded session without its result. An earlier release's has no `channel` or timing.

    `message_id` is the first 16 bytes of the message's SHA-256 hash. Only `explain_session`
    returns `culprits`.
    """

    session_id: str
    tree: str
    client: str
    outcome: Literal["signed", "failed", "nonce_lost", "erased"]
    culprits: tuple[Culprit, ...]
    slowest_path: tuple[str, ...]
    time: datetime | None
    message_id: bytes | None
    channel: int | None
    duration_ms: int | None
    queue_ms: int | None
    attempt_count: int | None
    failed_attempt_count: int | None
    slowest_wait_ms: int | None


@dataclass(frozen=True, slots=True)
class SessionPage:
    """The list continues while there is a `next_page_token`, even after an empty page.

    Each of `unreadable_count` damaged or withheld records may hide sessions.
    """

    sessions: tuple[SessionDetails, ...]
    next_page_token: str | None
    unreadable_count: int


def encode_time(since: datetime) -> int:
    if not isinstance(since, datetime):
        raise TypeError(f"since: expected datetime, got {type(since).__name__}")
    if since.utcoffset() is None:
        raise InvalidRequestError(f"since: expected a time with its zone, got {since}")
    return max((since - EPOCH) // MILLISECOND, 0)


def parse_details(reply: Json) -> SessionDetails:
    optional_names = ("channel", "duration_ms", "queue_ms", "slowest_wait_ms")
    count_names = ("attempt_count", "failed_attempt_count")
    return SessionDetails(
        **{name: reply[name] for name in ("session_id", "tree", "client", "outcome")},
        **{name: reply.get(name) for name in (*optional_names, *count_names)},
        culprits=tuple(map(parse_culprit, reply["culprits"])),
        slowest_path=tuple(reply["slowest_path"]),
        time=EPOCH + reply["time_ms"] * MILLISECOND if "time_ms" in reply else None,
        message_id=bytes.fromhex(reply["message_id"]) if "message_id" in reply else None,
    )


def parse_page(reply: Json) -> SessionPage:
    sessions = tuple(map(parse_details, reply["sessions"]))
    return SessionPage(sessions, reply.get("next_page_token"), reply["unreadable_count"])
