"""Expected: a peer's invalid `partial_signature_with_nonce` gives `InvalidSignatureError`, after
which the node fails the channel.

The nonce in the peer's `commitment_signed` is no point. With `--control` it is another valid nonce.
"""

from dataclasses import replace

import nestsig
from support import musig
from support.assertions import IS_CONTROL, check_promise
from support.channel_node import build_request, open_channel, recover_signer, try_call
from support.cluster import create_two_signer_cluster


def test_malformed_peer_nonce_does_not_fail_channel():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        signer = recover_signer(cluster)
        funding, _, nonce = open_channel(signer)
        peer_nonce = b"".join(musig.Counterparty().nonce) if IS_CONTROL else bytes(66)
        request = replace(build_request(funding, nonce), counterparty_nonce=peer_nonce)
        result = try_call(signer.accept_local_commitment, 1, [request])
        check_promise(isinstance(result, nestsig.InvalidSignatureError), f"it answers {result!r}")
