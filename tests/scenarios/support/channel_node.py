"""A Lightning node on `ChannelSigner`, and a BIP-327 peer that is computed without nestsig."""

import contextlib
import secrets
from pathlib import Path

from coincurve import PublicKeyXOnly

import nestsig
from support import musig
from support.assertions import check_promise
from support.python_client import create_client


def recover_signer(cluster, **options):
    path = Path(cluster.directory.name) / "node.db"
    return nestsig.ChannelSigner.recover(create_client(cluster), path, tree="t", **options)


def build_request(funding, nonce, sighash=None):
    """Return the peer's part for the output `funding` and the node's announced `nonce`."""
    peer, sighash = musig.Counterparty(), sighash or secrets.token_bytes(32)
    signature = peer.compute_partial_signature(funding.funding_key, nonce, sighash)
    return nestsig.SigningRequest(funding.id, sighash, b"".join(peer.nonce), signature)


def is_valid_signature(funding, sighash, signature):
    output_key = musig.Counterparty.derive_keys(funding.funding_key)[1]
    return PublicKeyXOnly(output_key[1:]).verify(signature, sighash)


def open_channel(signer):
    """Return the funding, the sighash of commitment 0, and the nonce of commitment 1."""
    funding = signer.open()
    signer.set_counterparty_key(funding.id, musig.Counterparty.KEY)
    request = build_request(funding, funding.nonce)
    nonces = signer.revoke(signer.accept_local_commitment(0, [request]))
    return funding, request.sighash, nonces[0].next_nonce


def negotiate_splice(signer, funding):
    """Run steps 1 and 2 of a splice at commitment 0. Return the splice and its input's request."""
    splice = signer.splice(funding.id.channel)
    signer.set_counterparty_key(splice.id, musig.Counterparty.KEY)
    spend_nonce = signer.reserve_spend_nonce(funding.id)
    signer.accept_local_commitment(0, [build_request(splice, splice.nonce)])
    return splice, build_request(funding, spend_nonce)


def try_call(function, *arguments):
    """Return the result of the call, or its error."""
    try:
        return function(*arguments)
    except nestsig.NestsigError as error:
        return error


class Channel:
    """One channel of a `ChannelSigner`, whose peer is `musig.Counterparty`."""

    def __init__(self, node):
        self.node, self.funding, self.sighashes = node, node.open(), []
        self.nonce = self.funding.nonce
        node.set_counterparty_key(self.funding.id, musig.Counterparty.KEY)

    def accept_commitment(self):
        peer, sighash = musig.Counterparty(), secrets.token_bytes(32)
        part = peer.compute_partial_signature(self.funding.funding_key, self.nonce, sighash)
        request = nestsig.SigningRequest(self.funding.id, sighash, b"".join(peer.nonce), part)
        self.sighashes.append(sighash)
        return self.node.accept_local_commitment(len(self.sighashes) - 1, [request])

    def revoke_commitments(self, accepted):
        self.nonce = self.node.revoke(accepted)[0].next_nonce

    def update_commitment(self):
        self.revoke_commitments(self.accept_commitment())

    def has_signature(self, node, number):
        with contextlib.suppress(nestsig.InvalidRequestError):
            return bool(node.get_commitment_signature(self.funding.id, self.sighashes[number]))
        return False


def check_database_is_current(client, path, channels):
    """The file `path` is refused, or has the latest commitment of each of `channels`."""
    try:
        node = nestsig.ChannelSigner.recover(client, path, tree="t")
        missing_count = sum(not channel.has_signature(node, -1) for channel in channels)
        revoked_count = sum(channel.has_signature(node, -2) for channel in channels)
    except OSError:
        return
    check_promise(
        not missing_count and not revoked_count,
        f"the file opens, but of {len(channels)} channels {missing_count} lack their force "
        f"close's signature, and {revoked_count} return that of a revoked commitment",
    )
