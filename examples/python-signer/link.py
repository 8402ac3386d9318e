"""Answers the records on one link from a parent.

Each record takes effect when it is read. Curve arithmetic is queued, so no query waits for it.
"""

import asyncio
import secrets
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from coincurve import PrivateKey

from capabilities import ANNOUNCEMENT_REQUEST_KEY, CAPABILITIES, ReleasedReplies
from protocol import SecretNonce, aggregate_path, sign_message
from report import Reason, seal_report
from reservations import Reservation, Reservations
from wire import (
    MAX_LABEL_BYTES,
    MAX_PAGE_ENTRIES,
    ChildRecord,
    Header,
    ParentRecord,
    Reader,
    SignRequest,
)

# Applies to the pooled nonces of each link and to the reserved nonces of each parent.
MAX_NONCES = 4096
# Beyond this many queued replies, a Commit fails, and a failure gets no reply.
MAX_QUEUED_REPLIES = 16_384
REFILL_REQUEST_ID = bytes(8)
PROGRESS_QUERY_PREFIX = bytes(8)
NONCE_LIVE, NONCE_LOST = b"\x00", b"\x02"


@dataclass(frozen=True)
class Enrollment:
    """One line of the enrollment file."""

    levels: list[list[bytes]]
    audit_key: bytes
    allow_counterparty: bool
    parent_dns_name: str = field(compare=False)


class Signer:
    """The state that all links share."""

    def __init__(self, secret_key: PrivateKey, enrollments: list[Enrollment]) -> None:
        self.secret_key = secret_key
        self.epoch = secrets.token_bytes(16)
        self.replica_id = secrets.token_bytes(16)
        self.reserved_by_parent: dict[str, Reservations] = defaultdict(Reservations)
        # The links that have received a List since their latest Relist.
        self.listing_links: set[Link] = set()
        self.enrollments: dict[bytes, Enrollment] = {}
        self.parent_keys: set[bytes] = set()
        self.parents_by_tree_key: dict[bytes, set[str]] = defaultdict(set)
        for enrollment in enrollments:
            keys, _ = aggregate_path(enrollment.levels, secret_key.public_key)
            tree_key = keys[0].format()
            if self.enrollments.setdefault(tree_key, enrollment) != enrollment:
                raise ValueError(f"two different enrollments have the tree key {tree_key.hex()}")
            self.parent_keys.add(keys[-2].format())
            self.parents_by_tree_key[tree_key].add(enrollment.parent_dns_name)


class Link:
    """One link from an authorized parent. A protocol violation raises ValueError."""

    def __init__(self, signer: Signer, parent_name: str) -> None:
        self.signer = signer
        self.parent_name = parent_name
        self.reserved = signer.reserved_by_parent[parent_name]
        self.pooled: dict[bytes, SecretNonce] = {}
        self.replies = ReleasedReplies()
        self.ready_replies: deque[bytes] = deque()
        self.queued_replies: deque[Callable[[], bytes]] = deque()
        self.due_count = 0
        self.has_hello = False
        self.has_announced = False
        # Completes when another link has queued a record on this one.
        self.wakeup: asyncio.Future[None] = asyncio.Future()

    def close(self) -> None:
        """Asks the parent's other links to list again, since a Cancel may have been lost."""
        self.signer.listing_links.discard(self)
        for link in list(self.signer.listing_links):
            if link.parent_name == self.parent_name:
                self.signer.listing_links.remove(link)
                link.ready_replies.append(ChildRecord.RELIST.encode_fields())
                wakeup, link.wakeup = link.wakeup, asyncio.Future()
                wakeup.set_result(None)

    def handle_frame(self, frame: bytes) -> None:
        reader = Reader(frame)
        while reader.remaining:
            self.ready_replies.extend(self.handle_record(reader))
        while self.due_count > 0 and len(self.pooled) < MAX_NONCES:
            self.due_count -= 1
            self.issue_nonce(None, is_reserved=False)

    def pop_reply(self) -> bytes | None:
        """Returns the next unsent record, which is computed on demand."""
        if self.ready_replies:
            return self.ready_replies.popleft()
        return self.queued_replies.popleft()() if self.queued_replies else None

    def handle_record(self, reader: Reader) -> Iterator[bytes]:
        """Yields the replies that need no arithmetic, and queues the others."""
        match ParentRecord(reader.read_integer(1)):
            case ParentRecord.HELLO if self.has_hello:
                raise ValueError("expected only one hello")
            case ParentRecord.HELLO:
                parent_keys = {reader.read_bytes(33) for _ in range(reader.read_integer(4))}
                if parent_keys.isdisjoint(self.signer.parent_keys):
                    raise ValueError("no enrollment is directly under a key in the hello")
                self.has_hello = True
                if ANNOUNCEMENT_REQUEST_KEY in parent_keys:
                    self.has_announced = True
                    yield ChildRecord.ANNOUNCEMENT.encode_fields(
                        CAPABILITIES, self.signer.replica_id
                    )
                key = self.signer.secret_key.public_key.format()
                yield ChildRecord.HELLO.encode_fields(key, self.signer.epoch)
            case _ if not self.has_hello:
                raise ValueError("expected a hello as the first record")
            case ParentRecord.REFILL:
                self.due_count += reader.read_integer(4)
                _is_urgent = reader.read_flag()
            case ParentRecord.COMMIT:
                self.handle_commit(reader.read_header(), is_reserved=reader.read_flag())
            case ParentRecord.RESERVE:
                header, label = reader.read_header(), reader.read_prefixed_bytes(MAX_LABEL_BYTES)
                self.handle_commit(header, is_reserved=True, label=label)
            case ParentRecord.LIST:
                yield self.handle_list(reader)
            case ParentRecord.SIGN:
                self.handle_sign(reader.read_sign_request())
            case ParentRecord.QUERY:
                request_id, _timeout_us = reader.read_bytes(8), reader.read_integer(4)
                state = NONCE_LIVE if self.is_live(reader.read_bytes(16)) else NONCE_LOST
                yield ChildRecord.NONCE_STATE.encode_fields(request_id, state)
            case ParentRecord.RELEASE:
                self.remove_nonce(reader.read_bytes(16))
            case ParentRecord.CANCEL:
                self.reserved.cancel_attempt(reader.read_bytes(16))
            case ParentRecord.REPEAT:
                if record := self.replies.find_reply(reader.read_bytes(8)):
                    yield record

    def handle_list(self, reader: Reader) -> bytes:
        request_id, _timeout_us = reader.read_bytes(8), reader.read_integer(4)
        first_id, last_id = reader.read_bytes(16), reader.read_bytes(16)
        _omits_open_links = reader.read_flag()
        self.signer.listing_links.add(self)
        entries = self.reserved.list_labels(first_id, last_id)[:MAX_PAGE_ENTRIES]
        if len(entries) == MAX_PAGE_ENTRIES:
            last_id = entries[-1][0]
        fields = (attempt_id + len(label).to_bytes(4) + label for attempt_id, label in entries)
        return ChildRecord.PAGE.encode_fields(
            request_id, last_id, len(entries).to_bytes(4), *fields
        )

    def is_live(self, nonce_id: bytes) -> bool:
        """Returns whether `nonce_id` names a reserved nonce, or a request whose reply was sent."""
        if nonce_id.startswith(PROGRESS_QUERY_PREFIX):
            return self.replies.find_reply(nonce_id[8:]) is not None
        return nonce_id in self.reserved

    def find_enrollment(self, tree_key: bytes) -> Enrollment | None:
        """Returns the enrollment for `tree_key`, if this link's parent may use it."""
        parents = self.signer.parents_by_tree_key.get(tree_key, set())
        return self.signer.enrollments[tree_key] if self.parent_name in parents else None

    def handle_commit(
        self, header: Header, *, is_reserved: bool, label: bytes | None = None
    ) -> None:
        enrollment = self.find_enrollment(header.tree_key)
        nonce_count = len(self.reserved if is_reserved else self.pooled)
        if enrollment is None or (is_reserved and not enrollment.allow_counterparty):
            self.queue_failure(header, Reason.REFUSED)
        elif is_reserved and self.reserved.is_cancelled(header.attempt_id):
            self.queue_failure(header, Reason.NONCE_LOST)
        elif nonce_count >= MAX_NONCES or len(self.queued_replies) >= MAX_QUEUED_REPLIES:
            self.queue_failure(header, Reason.QUOTA_EXCEEDED, is_temporary=not is_reserved)
        else:
            self.issue_nonce(header, is_reserved=is_reserved, label=label)

    def issue_nonce(
        self, header: Header | None, *, is_reserved: bool, label: bytes | None = None
    ) -> None:
        """Stores a new nonce for the Commit with `header` or for a Refill, and queues its reply."""
        nonce_id, secret = secrets.token_bytes(16), SecretNonce()
        if header and is_reserved:
            self.reserved.add_nonce(nonce_id, secret, header.attempt_id, label)
        else:
            self.pooled[nonce_id] = secret
        self.queued_replies.append(lambda: self.compute_nonce(header, nonce_id, secret))

    def compute_nonce(self, header: Header | None, nonce_id: bytes, secret: SecretNonce) -> bytes:
        request_id = header.request_id if header else REFILL_REQUEST_ID
        record = ChildRecord.NONCE.encode_fields(request_id, nonce_id, secret.encode_contribution())
        if header:
            self.replies.keep_reply(request_id, header.timeout_us, record)
        return record

    def handle_sign(self, request: SignRequest) -> None:
        header, counterparty = request.header, request.selector.counterparty
        is_reserved = request.nonce_id in self.reserved
        # A parent without the Announcement expects a Sign to consume a reserved nonce too.
        is_binding = is_reserved and self.has_announced
        # Any other nonce leaves the table before any check, so no outcome lets it be used again.
        nonce = None if is_binding else self.remove_nonce(request.nonce_id)
        enrollment = self.find_enrollment(header.tree_key)
        if nonce is None and not is_binding:
            self.queue_failure(header, Reason.NONCE_LOST)
        elif (
            enrollment is None
            or (counterparty and not enrollment.allow_counterparty)
            or (is_reserved and not counterparty)
        ):
            self.queue_failure(header, Reason.REFUSED)
        elif nonce is None:
            self.bind_nonce(request, enrollment)
        else:
            self.queued_replies.append(
                lambda: self.encode_reply(
                    header, self.compute_signature(request, nonce, enrollment)
                )
            )

    def bind_nonce(self, request: SignRequest, enrollment: Enrollment) -> None:
        """Queues the reply to a Sign with a reserved nonce, unless that has another binding."""
        reservation = self.reserved.get_reservation(request.nonce_id)
        binding = request.header.tree_key, request.selector, request.message, request.nonce_path
        reservation.binding = reservation.binding or binding
        if reservation.binding == binding:
            self.queued_replies.append(lambda: self.sign_once(request, reservation, enrollment))
        else:
            self.queue_failure(request.header, Reason.CONFLICT)

    def sign_once(
        self, request: SignRequest, reservation: Reservation, enrollment: Enrollment
    ) -> bytes:
        """Answers from the kept partial signature, which only the first call computes."""
        if request.nonce_id not in self.reserved:
            return self.encode_failure(request.header, Reason.NONCE_LOST)
        nonce, reservation.secret = reservation.secret, None
        if nonce is not None:
            reservation.signature = self.compute_signature(request, nonce, enrollment)
        if reservation.signature is None:
            self.reserved.remove_nonce(request.nonce_id)
        return self.encode_reply(request.header, reservation.signature)

    def compute_signature(
        self, request: SignRequest, nonce: SecretNonce, enrollment: Enrollment
    ) -> bytes | None:
        """Returns None if the nonce path or the selector is invalid."""
        try:
            return sign_message(
                self.signer.secret_key,
                nonce,
                enrollment.levels,
                request.selector,
                request.message,
                request.nonce_path,
            )
        except ValueError:
            return None

    def encode_reply(self, header: Header, signature: bytes | None) -> bytes:
        if signature is None:
            return self.encode_failure(header, Reason.INVALID_CONTEXT)
        record = ChildRecord.PARTIAL_SIGNATURE.encode_fields(header.request_id, signature)
        self.replies.keep_reply(header.request_id, header.timeout_us, record)
        return record

    def remove_nonce(self, nonce_id: bytes) -> SecretNonce | None:
        return self.pooled.pop(nonce_id, None) or self.reserved.remove_nonce(nonce_id)

    def queue_failure(self, header: Header, reason: Reason, *, is_temporary: bool = False) -> None:
        if len(self.queued_replies) < MAX_QUEUED_REPLIES:
            self.queued_replies.append(
                lambda: self.encode_failure(header, reason, is_temporary=is_temporary)
            )

    def encode_failure(
        self, header: Header, reason: Reason, *, is_temporary: bool = False
    ) -> bytes:
        enrollment = self.signer.enrollments.get(header.tree_key)
        report = seal_report(
            enrollment.audit_key if enrollment else None, header.attempt_id, reason
        )
        is_retryable = enrollment is not None and (is_temporary or reason == Reason.NONCE_LOST)
        return ChildRecord.FAILURE.encode_fields(header.request_id, bytes([is_retryable]), report)
