"""Expected: any call may be repeated, and a valid signature for the announced nonce never gives
`InvalidSignature`, after which the node fails the channel. `--control` omits two earlier losses.

Fault: a lost nonce that a request has used is forgotten, while replaced ones stay. A repeat of that
request is verified against those. The node repeats it if the first reply did not arrive in time.
"""

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.channel_node import build_request, open_channel, recover_signer, try_call
from support.cluster import create_two_signer_cluster
from support.processes import get_process, restart_and_wait


def test_repeat_after_lost_nonce_blames_peer():
    with (
        create_two_signer_cluster("--allow-counterparty") as cluster,
        recover_signer(cluster) as signer,
    ):
        funding, _, nonce = open_channel(signer)

        def lose_nonce():
            restart_and_wait(cluster, get_process(cluster, "a"))
            require(signer.wait_for_lost_nonces(timeout_s=20), "no loss was reported")

        for _ in range(0 if IS_CONTROL else 2):
            lose_nonce()
            nonce = signer.reestablish(0, [funding.id])[0].next_nonce
        request = build_request(funding, nonce)
        lose_nonce()

        result = try_call(signer.accept_local_commitment, 1, [request])
        require(isinstance(result, nestsig.ReconnectRequiredError), f"the call gives {result!r}")
        result = try_call(signer.accept_local_commitment, 1, [request])
        check_promise(
            isinstance(result, nestsig.ReconnectRequiredError),
            f"the repeat of a valid request gives {result!r}",
        )
