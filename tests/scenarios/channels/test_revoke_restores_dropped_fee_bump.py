"""Expected: a funding that `retain_fundings` has dropped is deleted at the next commitment, and no
later commitment needs it. `--control` omits the call before the node's crash.

Fault: `revoke` keeps each funding that has a signature for its number, and makes it required again.
The node accepts a commitment for a splice and its fee bump, and crashes before it stores that. The
splice, not the fee bump, is then locked, and the peer retransmits the commitment for it alone.
"""

import nestsig
from support import musig
from support.assertions import IS_CONTROL, check_promise
from support.channel_node import (
    build_request,
    negotiate_splice,
    open_channel,
    recover_signer,
    try_call,
)
from support.cluster import create_two_signer_cluster


def test_revoke_restores_dropped_fee_bump():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        with recover_signer(cluster) as signer:
            funding, _, nonce = open_channel(signer)
            splice, input_request = negotiate_splice(signer, funding)
            signer.sign_splice_input(splice.id, input_request)
            bump = signer.bump_splice(splice.id)
            signer.set_counterparty_key(bump.id, musig.Counterparty.KEY)
            input_request = build_request(funding, signer.reserve_spend_nonce(funding.id))
            signer.accept_local_commitment(0, [build_request(bump, bump.nonce)])
            signer.sign_splice_input(bump.id, input_request)
            if not IS_CONTROL:
                requests = [build_request(new, new.next_nonce) for new in (splice, bump)]
                signer.accept_local_commitment(1, [build_request(funding, nonce), *requests])

        with recover_signer(cluster) as signer:
            nonce = signer.reestablish(0, [funding.id, splice.id, bump.id])[1].next_nonce
            signer.retain_fundings([splice.id])
            accepted = signer.accept_local_commitment(1, [build_request(splice, nonce)])
            nonces = signer.revoke(accepted)
            request = build_request(splice, nonces[0].next_nonce)
            result = try_call(signer.accept_local_commitment, 2, [request])
        check_promise(
            len(nonces) == 1 and not isinstance(result, nestsig.NestsigError),
            f"revoke returns nonces for {[entry.funding for entry in nonces]}, and the next "
            f"commitment gives {result!r}",
        )
