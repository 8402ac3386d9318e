"""BIP-327 keys and a counterparty, computed without nestsig. A point is its compressed encoding."""

import functools
import hashlib
import hmac

from coincurve import PrivateKey, PublicKey
from coincurve.utils import GROUP_ORDER_INT as ORDER

BIP328_CHAIN_CODE = hashlib.sha256(b"MuSig2" * 3).digest()


def hash_to_scalar(tag, *parts):
    prefix = hashlib.sha256(tag.encode()).digest() * 2
    return int.from_bytes(hashlib.sha256(prefix + b"".join(parts)).digest()) % ORDER


def multiply_generator(scalar):
    return PublicKey.from_secret(scalar.to_bytes(32)).format()


def multiply_point(point, scalar):
    return PublicKey(point).multiply(scalar.to_bytes(32)).format()


def add_points(*points):
    return PublicKey.combine_keys([PublicKey(point) for point in points]).format()


def get_y_sign(point):
    return 1 if point[0] == 2 else -1


def compute_coefficient(keys, key):
    """Return the KeyAgg coefficient of `key` among the distinct `keys`."""
    keys = sorted(keys)
    if keys.index(key) == 1:
        return 1
    list_hash = hash_to_scalar("KeyAgg list", *keys).to_bytes(32)
    return hash_to_scalar("KeyAgg coefficient", list_hash, key)


def aggregate_keys(keys):
    return add_points(*(multiply_point(key, compute_coefficient(keys, key)) for key in keys))


def derive_channel_key(tree_key, channel):
    digest = hmac.digest(BIP328_CHAIN_CODE, tree_key + channel.to_bytes(4), "sha512")
    return PublicKey(tree_key).add(digest[:32]).format()


def derive_taproot_key(internal_key, merkle_root=b""):
    tweak = hash_to_scalar("TapTweak", internal_key[1:], merkle_root)
    return add_points(b"\2" + internal_key[1:], multiply_generator(tweak))


class Counterparty:
    """The other signer of one 2-of-2 session, with a fresh nonce."""

    SECRET_KEY = 0x1234567
    KEY = multiply_generator(SECRET_KEY)

    def __init__(self):
        self.secret_nonce = [PrivateKey().to_int() for _ in range(2)]
        self.nonce = [multiply_generator(scalar) for scalar in self.secret_nonce]

    @classmethod
    @functools.cache
    def derive_keys(cls, funding_key):
        """Return the channel's internal key and its BIP-86 output key."""
        internal_key = aggregate_keys([funding_key, cls.KEY])
        return internal_key, derive_taproot_key(internal_key)

    def compute_partial_signature(self, funding_key, public_nonce, message):
        internal_key, output_key = self.derive_keys(funding_key)
        first, second = map(add_points, (public_nonce[:33], public_nonce[33:]), self.nonce)
        binding = hash_to_scalar("MuSig/noncecoef", first, second, output_key[1:], message)
        final_nonce = add_points(first, multiply_point(second, binding))
        challenge = hash_to_scalar("BIP0340/challenge", final_nonce[1:], output_key[1:], message)
        secret_key = get_y_sign(internal_key) * get_y_sign(output_key) * self.SECRET_KEY
        scalar = get_y_sign(final_nonce) * (self.secret_nonce[0] + binding * self.secret_nonce[1])
        scalar += challenge * compute_coefficient([funding_key, self.KEY], self.KEY) * secret_key
        return (scalar % ORDER).to_bytes(32)
