"""A signer's arithmetic, as docs/protocol.md defines it.

Every function raises ValueError for an invalid input.
"""

import hashlib
import hmac
import math
import secrets
from dataclasses import dataclass

from coincurve import PrivateKey, PublicKey
from coincurve.utils import GROUP_ORDER_INT as ORDER

BIP328_CHAIN_CODE = hashlib.sha256(b"MuSig2" * 3).digest()
MAX_CHANNEL = 2**31 - 1
GENERATOR = PrivateKey.from_int(1).public_key

# None is the point at infinity.
Point = PublicKey | None
Nonce = tuple[Point, Point]


@dataclass(frozen=True)
class Selector:
    """Selects a key within a tree."""

    channel: int | None
    merkle_root: bytes | None  # Empty for BIP-86, None without a Taproot tweak.
    counterparty: tuple[PublicKey, Nonce] | None


class SecretNonce:
    """The secret of round 1. The caller passes it to `sign_message` at most once."""

    def __init__(self) -> None:
        self.scalars = [1 + secrets.randbelow(ORDER - 1) for _ in range(2)]
        self.digest = secrets.token_bytes(32)

    def encode_contribution(self) -> bytes:
        """Returns both uncompressed points and the digest."""
        points = (PublicKey.from_secret(scalar.to_bytes(32)) for scalar in self.scalars)
        return b"".join(point.format(compressed=False)[1:] for point in points) + self.digest


def parse_point(data: bytes) -> PublicKey:
    return PublicKey(b"\x04" + data)


def parse_nonce(data: bytes) -> Nonce:
    first, second = (parse_point(part) if any(part) else None for part in (data[:64], data[64:]))
    return first, second


def require_finite(nonce: Nonce) -> Nonce:
    if any(point is None for point in nonce):
        raise ValueError("expected a nonce without the point at infinity")
    return nonce


def encode_nonce(nonce: Nonce) -> bytes:
    return b"".join(bytes(33) if point is None else point.format() for point in nonce)


def get_x(point: PublicKey) -> bytes:
    return point.format()[1:]


def get_y_sign(point: PublicKey) -> int:
    return 1 if point.format()[0] == 2 else -1


def hash_to_bytes(tag: str, *parts: bytes) -> bytes:
    return hashlib.sha256(hashlib.sha256(tag.encode()).digest() * 2 + b"".join(parts)).digest()


def hash_to_scalar(tag: str, *parts: bytes) -> int:
    return int.from_bytes(hash_to_bytes(tag, *parts)) % ORDER


def add_points(first: Point, second: Point) -> Point:
    if first is None or second is None:
        return second if first is None else first
    if get_x(first) == get_x(second) and get_y_sign(first) != get_y_sign(second):
        return None
    return first.combine([second])


def add_multiple(point: Point, scalar: int, base: Point) -> Point:
    return point if base is None else add_points(point, base.multiply(scalar.to_bytes(32)))


def compute_coefficient(sorted_keys: list[bytes], key: bytes) -> int:
    """BIP-327 KeyAggCoeff."""
    if key == next((other for other in sorted_keys if other != sorted_keys[0]), None):
        return 1
    return hash_to_scalar("KeyAgg coefficient", hash_to_bytes("KeyAgg list", *sorted_keys), key)


def aggregate_path(levels: list[list[bytes]], own_key: PublicKey) -> tuple[list[PublicKey], int]:
    """Returns the key of each level followed by `own_key`, and the coefficient product A."""
    keys, coefficient = [own_key], 1
    for level in reversed(levels):
        coefficient *= compute_coefficient(level, keys[0].format())
        terms = [
            PublicKey(key).multiply(compute_coefficient(level, key).to_bytes(32)) for key in level
        ]
        keys.insert(0, PublicKey.combine_keys(terms))
    return keys, coefficient


def add_counterparty_levels(
    levels: list[list[bytes]], channel: int | None, counterparty_key: PublicKey, own_key: PublicKey
) -> list[list[bytes]]:
    """Adds the channel participant to the top node, and the outer 2-of-2 above it."""
    if channel is None:
        raise ValueError("a counterparty requires a channel")
    secret = hash_to_scalar("nestsig/channel-participant", *levels[0], channel.to_bytes(4))
    levels = [sorted([*levels[0], PrivateKey.from_int(secret).public_key.format()]), *levels[1:]]
    funding_key = aggregate_path(levels, own_key)[0][0]
    return [sorted([funding_key.format(), counterparty_key.format()]), *levels]


def tweak_key(key: PublicKey, selector: Selector) -> tuple[PublicKey, int]:
    """Returns Q and g * gacc."""
    key_sign = 1
    if selector.channel is not None and selector.counterparty is None:
        data = key.format() + selector.channel.to_bytes(4)
        key = key.add(hmac.digest(BIP328_CHAIN_CODE, data, "sha512")[:32])
    if selector.merkle_root is not None:
        key_sign = get_y_sign(key)
        tweak = hash_to_bytes("TapTweak", get_x(key), selector.merkle_root)
        key = PublicKey(b"\x02" + get_x(key)).add(tweak)
    return key, key_sign * get_y_sign(key)


def verify_nonce_path(
    levels: list[list[bytes]], own_key: PublicKey, digest: bytes, nonce_path: bytes
) -> list[Nonce]:
    """Checks the path commitment, and returns the internal nonce of each level, top first."""
    if len(nonce_path) != sum(128 + 32 * len(level) for level in levels):
        raise ValueError("the size of nonce_path does not match the enrollment")
    keys, _ = aggregate_path(levels, own_key)
    nonces: list[Nonce] = []
    for level in reversed(levels):
        size = 128 + 32 * len(level)
        nonce_path, data = nonce_path[:-size], nonce_path[-size:]
        offset = 128 + 32 * level.index(keys.pop().format())
        if data[offset : offset + 32] != digest:
            raise ValueError("nonce_path does not commit to this nonce")
        nonces.insert(0, parse_nonce(data[:128]))
        committed_bytes = encode_nonce(nonces[0]) + data[128:]
        digest = hash_to_bytes("nestsig/group-digest", committed_bytes)
    commitment = hash_to_scalar("nestsig/path-commitment", committed_bytes)
    top_nonce = add_multiple(nonces[0][0], commitment, GENERATOR), nonces[0][1]
    return [top_nonce, *nonces[1:]]


def sign_message(
    secret_key: PrivateKey,
    secret_nonce: SecretNonce,
    levels: list[list[bytes]],
    selector: Selector,
    message: bytes,
    nonce_path: bytes,
) -> bytes:
    """Returns the partial signature. `levels` is the enrolled key path."""
    if (selector.channel or 0) > MAX_CHANNEL:
        raise ValueError(f"channel is {selector.channel}, expected at most {MAX_CHANNEL}")
    own_key = secret_key.public_key
    nonces = verify_nonce_path(levels, own_key, secret_nonce.digest, nonce_path)
    if selector.counterparty:
        levels = add_counterparty_levels(
            levels, selector.channel, selector.counterparty[0], own_key
        )
    keys, coefficient = aggregate_path(levels, own_key)
    root_key, key_sign = tweak_key(keys[0], selector)

    # With a counterparty, the top node is one more group below the root.
    root_nonce, group_nonces = nonces[0], nonces if selector.counterparty else nonces[1:]
    bindings = [
        hash_to_scalar("NestedMuSig/aggnoncecoef", encode_nonce(nonce), get_x(key))
        for nonce, key in zip(map(require_finite, group_nonces), keys[1:-1], strict=True)
    ]
    if selector.counterparty:
        first, second = selector.counterparty[1]
        root_nonce = (
            add_points(first, root_nonce[0]),
            add_multiple(second, bindings[0], root_nonce[1]),
        )
    root_binding = hash_to_scalar(
        "MuSig/noncecoef", encode_nonce(root_nonce), get_x(root_key), message
    )
    final_nonce = add_multiple(root_nonce[0], root_binding, root_nonce[1]) or GENERATOR
    challenge = hash_to_scalar("BIP0340/challenge", get_x(final_nonce), get_x(root_key), message)

    k1, k2 = secret_nonce.scalars
    nonce_term = get_y_sign(final_nonce) * (k1 + root_binding * math.prod(bindings) * k2)
    return (
        (nonce_term + challenge * coefficient * key_sign * secret_key.to_int()) % ORDER
    ).to_bytes(32)
