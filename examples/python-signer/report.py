"""Seals a signer's failure report."""

import enum
import secrets

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from pyhpke import AEADId, CipherSuite, KDFId, KEMId

SLOT_COUNT = 8
PLAINTEXT_BYTES = 66
TAG_BYTES = 16
SUITE = CipherSuite.new(KEMId.DHKEM_X25519_HKDF_SHA256, KDFId.HKDF_SHA256, AEADId.CHACHA20_POLY1305)


class Reason(enum.IntEnum):
    """The reasons that a signer gives about itself."""

    REFUSED = 4
    NONCE_LOST = 5
    INVALID_CONTEXT = 6
    QUOTA_EXCEEDED = 7
    CONFLICT = 11


def seal_report(audit_key: bytes | None, attempt_id: bytes, reason: Reason) -> bytes:
    """Returns one sealed slot followed by dummies, or only dummies without `audit_key`."""
    slots = []
    if audit_key is not None:
        recipient = SUITE.kem.deserialize_public_key(audit_key)
        encapsulated_key, sender = SUITE.create_sender_context(
            recipient, info=b"nestsig/failure-report/v1"
        )
        plaintext = bytes([reason]).ljust(PLAINTEXT_BYTES, b"\0")
        slots.append(encapsulated_key + sender.seal(plaintext, aad=attempt_id))
    while len(slots) < SLOT_COUNT:
        public_key = X25519PrivateKey.generate().public_key().public_bytes_raw()
        slots.append(public_key + secrets.token_bytes(PLAINTEXT_BYTES + TAG_BYTES))
    return b"".join(slots)
