"""Toy-size experiment for journal/path-commitment.md.

It models a NestedMuSig2 signer in a Schnorr group of 32 to 64 bits, searches for two
nonce paths with equal B, and checks that such a pair yields a signature on a message
that the signer never received. It is seeded and needs only the standard library.
"""

from __future__ import annotations

import hashlib
import itertools
import math
import random
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

Nonce = tuple[int, int]
NoncePath = tuple[Nonce, ...]  # root first
Entry = tuple[int, NoncePath]  # a product of binding values, and its nonces

APPROVED_MESSAGE = "approved"
UNAPPROVED_MESSAGE = "never sent to the signer"


def is_prime(number: int) -> bool:
    """Fermat test, which suffices for candidates that no adversary chooses."""
    return all(pow(base, number - 1, number) == 1 for base in (2, 3, 5, 7, 11, 13, 17))


def find_prime(start: int, step: int) -> int:
    return next(filter(is_prime, itertools.count(start, step)))


@dataclass(frozen=True)
class Group:
    """The subgroup of prime `order` of the integers modulo `modulus`."""

    order: int
    modulus: int
    generator: int
    factors: tuple[int, ...]  # prime factors of order - 1, one per merge step

    @staticmethod
    def create(bit_count: int, depth: int) -> Group:
        merge_count = depth.bit_length() - 1
        start = 2 ** (bit_count // (merge_count + 2))
        primes = filter(is_prime, itertools.count(start))
        factors = tuple(itertools.islice(primes, merge_count))
        step = 2 * math.prod(factors)
        order = find_prime((2**bit_count - 2) // step * step + 1, -step)
        modulus = find_prime(2 * order + 1, 2 * order)
        return Group(order, modulus, pow(2, (modulus - 1) // order, modulus), factors)

    def hash_to_scalar(self, *parts: object) -> int:
        digest = hashlib.sha256(repr(parts).encode()).digest()
        return int.from_bytes(digest, "big") % (self.order - 1) + 1

    def add_multiple(self, point: int, scalar: int, base: int) -> int:
        """Return point + scalar * base, in the protocol's additive notation."""
        return point * pow(base, scalar, self.modulus) % self.modulus

    def multiply_generator(self, scalar: int) -> int:
        return pow(self.generator, scalar, self.modulus)

    def enumerate_nonces(self, rng: random.Random) -> Iterator[Nonce]:
        point = self.multiply_generator(rng.randrange(self.order))
        while True:
            point = point * self.generator % self.modulus
            yield point, self.generator


def derive_values(
    group: Group, tree_key: int, path: NoncePath, is_committed: bool
) -> tuple[int, int]:
    """Return the signer's (B, c) for APPROVED_MESSAGE."""
    r1, r2 = path[0]
    if is_committed:
        # One signer digest for all nonces favours the search: the real ones differ.
        digest = b"signer digest"
        for nonce in reversed(path[1:]):
            digest = hashlib.sha256(repr((nonce, digest)).encode()).digest()
        commitment = group.hash_to_scalar("commitment", path[0], digest)
        r1 = group.add_multiple(r1, commitment, group.generator)
    bindings = [
        group.hash_to_scalar("binding", level, nonce)
        for level, nonce in enumerate([(r1, r2), *path[1:]])
    ]
    final_nonce = group.add_multiple(r1, bindings[0], r2)
    challenge = group.hash_to_scalar(final_nonce, tree_key, APPROVED_MESSAGE)
    return math.prod(bindings) % group.order, challenge


def merge_lists(
    group: Group, left: list[Entry], right: list[Entry], exponent: int
) -> Iterator[Entry]:
    """Yield each product x * y with (x * y)^exponent = 1, by a hash join."""
    index: defaultdict[int, list[Entry]] = defaultdict(list)
    for entry in left:
        index[pow(entry[0], exponent, group.order)].append(entry)
    for value, nonces in right:
        for other, other_nonces in index.get(pow(value, -exponent, group.order), []):
            yield other * value % group.order, other_nonces + nonces


def search_independent_levels(
    group: Group, depth: int, rng: random.Random
) -> tuple[NoncePath, NoncePath, int]:
    """Solve B / B' = 1 by Wagner's algorithm. Return both paths and the hash count."""
    list_size = int(1.25 * group.order ** (1 / (len(group.factors) + 2)))
    exponents = [(group.order - 1) // factor for factor in group.factors] + [1]
    nonces = group.enumerate_nonces(rng)
    hash_count = 0
    while True:
        lists: list[list[Entry]] = []
        for sign, level in itertools.product((1, -1), range(depth)):
            lists.append([])
            for nonce in itertools.islice(nonces, list_size):
                binding = group.hash_to_scalar("binding", level, nonce)
                lists[-1].append((pow(binding, sign, group.order), (nonce,)))
            hash_count += list_size
        for exponent in exponents:
            lists = [
                list(merge_lists(group, left, right, exponent))
                for left, right in zip(lists[::2], lists[1::2], strict=True)
            ]
        for _, solution in lists[0]:
            return solution[:depth], solution[depth:], hash_count


def search_committed_paths(group: Group, depth: int, rng: random.Random) -> int:
    """Return the number of committed paths evaluated until two have equal B."""
    nonces = group.enumerate_nonces(rng)
    bindings: set[int] = set()
    while True:
        path = tuple(itertools.islice(nonces, depth))
        binding, _ = derive_values(group, group.generator, path, is_committed=True)
        if binding in bindings:
            return len(bindings) + 1
        bindings.add(binding)


class Signer:
    """An honest signer: it uses each nonce once and signs only APPROVED_MESSAGE."""

    def __init__(self, group: Group, rng: random.Random, is_committed: bool) -> None:
        self._group, self._rng, self.is_committed = group, rng, is_committed
        self._secret_key = rng.randrange(1, group.order)
        self._secret_nonces: dict[Nonce, tuple[int, int]] = {}
        # Key coefficients and colluding cosigners add only known terms to the tree key.
        self.tree_key = group.multiply_generator(self._secret_key)

    def generate_nonce(self) -> Nonce:
        k1, k2 = (self._rng.randrange(1, self._group.order) for _ in range(2))
        nonce = self._group.multiply_generator(k1), self._group.multiply_generator(k2)
        self._secret_nonces[nonce] = k1, k2
        return nonce

    def sign_message(self, nonce: Nonce, path: NoncePath) -> int:
        k1, k2 = self._secret_nonces.pop(nonce)
        binding, challenge = derive_values(self._group, self.tree_key, path, self.is_committed)
        return (k1 + binding * k2 + challenge * self._secret_key) % self._group.order


def check_forgery(group: Group, signer: Signer, paths: list[NoncePath]) -> bool:
    """Run the ROS attack, one session per bit, and verify the resulting signature."""
    (binding, challenge), (_, other_challenge) = (
        derive_values(group, signer.tree_key, path, signer.is_committed) for path in paths
    )
    nonces = [signer.generate_nonce() for _ in range(group.order.bit_length())]
    inverse = pow(other_challenge - challenge, -1, group.order)
    weights = [(inverse << bit) % group.order for bit in range(len(nonces))]
    final_nonce = 1
    for weight, (r1, r2) in zip(weights, nonces, strict=True):
        effective_nonce = group.add_multiple(r1, binding, r2)
        final_nonce = group.add_multiple(final_nonce, weight, effective_nonce)

    target = group.hash_to_scalar(final_nonce, signer.tree_key, UNAPPROVED_MESSAGE)
    path_choices = (target - challenge * sum(weights)) % group.order
    signature = sum(
        weights[bit] * signer.sign_message(nonce, paths[path_choices >> bit & 1])
        for bit, nonce in enumerate(nonces)
    )
    expected = group.add_multiple(final_nonce, target, signer.tree_key)
    return group.multiply_generator(signature) == expected


def main() -> None:
    rng = random.Random(1)
    print("bits  depth  log2(hashes)  forgery: draft  forgery: committed")
    for bit_count, depth in [(36, 2), (48, 2), (32, 4), (40, 4), (48, 4), (64, 4)]:
        group = Group.create(bit_count, depth)
        first, second, hash_count = search_independent_levels(group, depth, rng)
        draft, committed = (
            check_forgery(group, Signer(group, rng, is_committed), [first, second])
            for is_committed in (False, True)
        )
        cost = math.log2(hash_count)
        print(f"{bit_count:4}  {depth:5}  {cost:12.1f}  {draft!s:>14}  {committed!s:>18}")

    print("\nbits  depth  log2(committed paths until a collision), 3 runs")
    for bit_count in (32, 40):
        group = Group.create(bit_count, 4)
        costs = [math.log2(search_committed_paths(group, 4, rng)) for _ in range(3)]
        print(f"{bit_count:4}  {4:5} ", *(f"{cost:.1f}" for cost in costs))


if __name__ == "__main__":
    main()
