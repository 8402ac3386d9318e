"""The reserved nonces of one parent. Only the cost of listing grows with their number."""

from collections import OrderedDict
from dataclasses import dataclass

from protocol import SecretNonce, Selector

MAX_CANCELLATIONS = 131_072
RESERVATION_MARKER = b"rs"


def get_family(attempt_id: bytes) -> bytes:
    """Returns the ID that cancels all attempts with the nonce ID hash of `attempt_id`."""
    if not attempt_id.startswith(RESERVATION_MARKER):
        return attempt_id
    return RESERVATION_MARKER + bytes(2) + attempt_id[4:12] + bytes(4)


@dataclass
class Reservation:
    """A reserved nonce. Once it has signed, only the partial signature remains."""

    secret: SecretNonce | None
    # The tree key, selector, message and nonce path of its first Sign.
    binding: tuple[bytes, Selector, bytes, bytes] | None = None
    signature: bytes | None = None


class Reservations:
    """Finds a reservation by its nonce ID or its attempt ID, and remembers recent Cancels."""

    def __init__(self) -> None:
        self._nonces: dict[bytes, tuple[Reservation, bytes]] = {}
        # Each value maps a nonce ID to its attempt ID.
        self._families: dict[bytes, dict[bytes, bytes]] = {}
        # The attempt ID and the label of each nonce ID that has one.
        self._labels: dict[bytes, tuple[bytes, bytes]] = {}
        self._cancellations: OrderedDict[bytes, None] = OrderedDict()

    def __len__(self) -> int:
        return len(self._nonces)

    def __contains__(self, nonce_id: bytes) -> bool:
        return nonce_id in self._nonces

    def add_nonce(
        self, nonce_id: bytes, secret: SecretNonce, attempt_id: bytes, label: bytes | None
    ) -> None:
        if label is not None:
            self._labels[nonce_id] = attempt_id, label
        family = get_family(attempt_id)
        self._nonces[nonce_id] = Reservation(secret), family
        self._families.setdefault(family, {})[nonce_id] = attempt_id

    def get_reservation(self, nonce_id: bytes) -> Reservation:
        return self._nonces[nonce_id][0]

    def remove_nonce(self, nonce_id: bytes) -> SecretNonce | None:
        if nonce_id not in self._nonces:
            return None
        reservation, family = self._nonces.pop(nonce_id)
        self._labels.pop(nonce_id, None)
        del self._families[family][nonce_id]
        if not self._families[family]:
            del self._families[family]
        # A queued Sign may still refer to `reservation`, and must not find the secret too.
        secret, reservation.secret = reservation.secret, None
        return secret

    def cancel_attempt(self, attempt_id: bytes) -> None:
        family = get_family(attempt_id)
        is_family = attempt_id == family and attempt_id.startswith(RESERVATION_MARKER)
        for nonce_id, member_id in list(self._families.get(family, {}).items()):
            if is_family or member_id == attempt_id:
                self.remove_nonce(nonce_id)
        if not is_family:
            self._cancellations[attempt_id] = None
            if len(self._cancellations) > MAX_CANCELLATIONS:
                self._cancellations.popitem(last=False)

    def list_labels(self, first_id: bytes, last_id: bytes) -> list[tuple[bytes, bytes]]:
        """Returns each attempt ID from `first_id` to `last_id` in order, with its label."""
        labels = dict(self._labels.values())
        return sorted(entry for entry in labels.items() if first_id <= entry[0] <= last_id)

    def is_cancelled(self, attempt_id: bytes) -> bool:
        return attempt_id in self._cancellations
