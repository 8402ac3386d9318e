"""Transactions of BOLT 3, `bolt-simple-taproot.md` and BIP-341, built without nestsig."""

import dataclasses
import hashlib
import secrets
import struct

from nestsig import Htlc, Party
from support import musig
from support.psbt import build_version_0, encode_bytes, encode_output, encode_size

NUMS_KEY = bytes.fromhex("02dca094751109d0bd055d03565874e8276dd53e926b44e3bd1bb6bf4bc130a279")
OP_DROP, OP_CHECKSIG, OP_CHECKSIGVERIFY, OP_CSV = b"\x75", b"\xac", b"\xad", b"\xb2"
ANCHOR_SAT = 330


def hash_sha256(*parts):
    return hashlib.sha256(b"".join(parts)).digest()


def hash_tagged(tag, *parts):
    return hash_sha256(hash_sha256(tag.encode()) * 2, *parts)


def create_party(first_secret, dust_limit_sat=354):
    """The secrets of its four basepoints are consecutive, from the revocation basepoint's."""
    points = [musig.multiply_generator(first_secret + index) for index in range(4)]
    names = ("revocation", "payment", "delayed_payment", "htlc")
    fields = {f"{name}_basepoint": point for name, point in zip(names, points, strict=True)}
    return Party(**fields, to_self_delay=144, dust_limit_sat=dust_limit_sat)


OWNER, PEER = create_party(1_000), create_party(2_000)


def push_key(point):
    return b"\x20" + point[1:]


def push_integer(value):
    if value <= 16:
        return bytes([0x50 + value])
    return encode_bytes(value.to_bytes(value.bit_length() // 8 + 1, "little"))


def build_delay_script(point, block_count):
    return push_key(point) + OP_CHECKSIGVERIFY + push_integer(block_count) + OP_CSV


def build_output_key(internal_key, *scripts):
    leaves = sorted(hash_tagged("TapLeaf", b"\xc0", encode_bytes(script)) for script in scripts)
    merkle_root = leaves[0] if len(leaves) == 1 else hash_tagged("TapBranch", *leaves)
    return musig.derive_taproot_key(internal_key, merkle_root)[1:]


def hash_points(first, second):
    return int.from_bytes(hash_sha256(first, second))


def derive_key(basepoint, point):
    return musig.add_points(basepoint, musig.multiply_generator(hash_points(point, basepoint)))


def derive_revocation_key(basepoint, point):
    return musig.add_points(
        musig.multiply_point(basepoint, hash_points(basepoint, point)),
        musig.multiply_point(point, hash_points(point, basepoint)),
    )


def build_to_local_key(delayed_key, revocation_key, block_count):
    revocation = push_key(delayed_key) + OP_DROP + push_key(revocation_key) + OP_CHECKSIG
    return build_output_key(NUMS_KEY, build_delay_script(delayed_key, block_count), revocation)


def build_htlc_key(htlc, is_offered, holder_key, other_key, revocation_key):
    payment_hash = hashlib.new("ripemd160", htlc.payment_hash).digest()
    preimage = b"\x82\x01\x20\x88\xa9\x14" + payment_hash + b"\x88"
    both = push_key(holder_key) + OP_CHECKSIGVERIFY + push_key(other_key) + OP_CHECKSIG
    delay = build_delay_script(other_key, 1)
    if is_offered:
        return build_output_key(revocation_key, preimage + delay, both)
    timeout = delay + b"\x69" + push_integer(htlc.cltv_expiry) + b"\xb1"
    return build_output_key(revocation_key, preimage + both, timeout)


@dataclasses.dataclass
class Transaction:
    """`inputs` are (outpoint, amount, x-only key), and `outputs` (amount, x-only key)."""

    inputs: list
    outputs: list
    sequence: int = 0xFFFFFFFF
    lock_time: int = 0

    def encode_outputs(self):
        return [encode_output(*output) for output in self.outputs]

    def serialize(self):
        sequence = struct.pack("<I", self.sequence)
        inputs = b"".join(outpoint + b"\0" + sequence for outpoint, _, _ in self.inputs)
        return b"".join(
            [
                struct.pack("<I", 2) + encode_size(len(self.inputs)) + inputs,
                encode_size(len(self.outputs)) + b"".join(self.encode_outputs()),
                struct.pack("<I", self.lock_time),
            ]
        )

    def compute_txid(self):
        return hash_sha256(hash_sha256(self.serialize()))

    def compute_sighash(self, input_index=0):
        return hash_tagged(
            "TapSighash",
            struct.pack("<BBII", 0, 0, 2, self.lock_time),
            hash_sha256(*(outpoint for outpoint, _, _ in self.inputs)),
            hash_sha256(*(struct.pack("<Q", amount) for _, amount, _ in self.inputs)),
            hash_sha256(*(b"\x22\x51\x20" + key for _, _, key in self.inputs)),
            hash_sha256(struct.pack("<I", self.sequence) * len(self.inputs)),
            hash_sha256(*self.encode_outputs()),
            struct.pack("<BI", 0, input_index),
        )

    def build_psbt_maps(self):
        outpoints = [outpoint for outpoint, _, _ in self.inputs]
        spent_outputs = [encode_output(amount, key) for _, amount, key in self.inputs]
        return build_version_0(outpoints, spent_outputs, self.encode_outputs())


def build_commitment(parameters, commitment, funding_input):
    is_local, point = commitment.is_local, commitment.per_commitment_point
    holder, other = (parameters.local, parameters.remote)[:: 1 if is_local else -1]
    revocation_key = derive_revocation_key(other.revocation_basepoint, point)
    delayed_key = derive_key(holder.delayed_payment_basepoint, point)
    htlc_keys = [derive_key(party.htlc_basepoint, point) for party in (holder, other)]
    outputs = [
        (
            htlc.amount_msat // 1000,
            build_htlc_key(htlc, htlc.is_outgoing == is_local, *htlc_keys, revocation_key),
        )
        for htlc in commitment.htlcs
        if htlc.amount_msat // 1000 >= holder.dust_limit_sat
    ]
    htlc_count = len(outputs)
    cost_sat = commitment.feerate_per_kw * (968 + 172 * htlc_count) // 1000 + 2 * ANCHOR_SAT
    balances = {True: commitment.local_balance_msat, False: commitment.remote_balance_msat}
    for is_ours, balance_msat in balances.items():
        amount_sat = max(0, balance_msat // 1000 - cost_sat * (is_ours == parameters.is_opener))
        if is_ours == is_local:
            key = build_to_local_key(delayed_key, revocation_key, other.to_self_delay)
            anchor_key = delayed_key
        else:
            key = build_output_key(NUMS_KEY, build_delay_script(other.payment_basepoint, 1))
            anchor_key = other.payment_basepoint
        has_output = amount_sat >= holder.dust_limit_sat
        if has_output:
            outputs.append((amount_sat, key))
        if has_output or htlc_count:
            outputs.append((ANCHOR_SAT, build_output_key(anchor_key, b"\x60" + OP_CSV)))
    opener, acceptor = (parameters.local, parameters.remote)[:: 1 if parameters.is_opener else -1]
    factor = int.from_bytes(hash_sha256(opener.payment_basepoint, acceptor.payment_basepoint)[26:])
    number = commitment.number ^ factor
    sequence, lock_time = 0x80000000 | number >> 24, 0x20000000 | number & 0xFFFFFF
    return Transaction([funding_input], sorted(outputs), sequence, lock_time)


def create_htlc(amount_sat, is_outgoing):
    return Htlc(
        is_outgoing=is_outgoing,
        amount_msat=amount_sat * 1000,
        payment_hash=secrets.token_bytes(32),
        cltv_expiry=900_000,
    )


def encode_address(output_key):
    """Return the mainnet bech32m address of a Taproot output."""
    bits = int.from_bytes(output_key) << 4
    data = [1, *(bits >> shift & 31 for shift in range(255, -1, -5))]
    checksum = 1
    for value in [3, 3, 0, 2, 3, *data, *[0] * 6]:
        top, checksum = checksum >> 25, (checksum & 0x1FFFFFF) << 5 ^ value
        for bit, term in enumerate((0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)):
            checksum ^= term * (top >> bit & 1)
    data += [(checksum ^ 0x2BC830A3) >> shift & 31 for shift in range(25, -1, -5)]
    return "bc1" + "".join("qpzry9x8gf2tvdw0s3jn54khce6mua7l"[value] for value in data)
