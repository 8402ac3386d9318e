"""Expected: a pause of a signer loses no reservation, and `reestablish` replaces only lost nonces.

A channel reconnects between steps 2 and 3 of a splice, while a signer is paused for 3 s.
Afterwards `sign_splice_input` must sign with the spend nonce that the node has announced, since a
peer that has sent `tx_signatures` cannot abort the splice. `--control` leaves out the pause.
"""

import os
import signal
import threading

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.channel_node import negotiate_splice, open_channel, recover_signer, try_call
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import get_process, suspend_process

PAUSE_S = 3


def test_reestablish_during_pause_discards_live_nonces():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        signer = recover_signer(cluster)
        funding, _, _ = open_channel(signer)
        splice, input_request = negotiate_splice(signer, funding)
        if not IS_CONTROL:
            process = get_process(cluster, "a")
            suspend_process(process)
            threading.Timer(PAUSE_S, os.kill, (process["pid"], signal.SIGCONT)).start()

        def is_reestablished():
            return isinstance(try_call(signer.reestablish, 0, [funding.id, splice.id]), list)

        require(wait_until(is_reestablished, 30), "reestablish fails after the pause")
        cluster.wait_until_signing("t")
        result = try_call(signer.sign_splice_input, splice.id, input_request)
        check_promise(
            isinstance(result, nestsig.SigningResult),
            f"after a pause of {PAUSE_S} s, sign_splice_input raised {result!r}",
        )
