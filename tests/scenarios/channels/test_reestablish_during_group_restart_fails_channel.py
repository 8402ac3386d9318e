"""Expected: a group's restart loses no reservation, and `reestablish` replaces only lost nonces.

The peer's `commitment_signed` is lost with its connection, and the channel reconnects while the
only replica of a group is down for 3 s. The peer then retransmits its earlier partial signature,
as beignet does. The manual demands a force close only if that nonce is lost, so the node must
accept it. `--control` leaves out the restart.
"""

import threading

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.channel_node import build_request, open_channel, recover_signer, try_call
from support.cluster import Cluster, write_topology
from support.concurrency import wait_until
from support.processes import get_process

OUTAGE_S = 3


def test_reestablish_during_group_restart_fails_channel():
    topology = write_topology(list("abc"), {"g": ["b", "c"]}, {"t": ["a", "g"]})
    with Cluster(topology, "--allow-counterparty") as cluster:
        signer = recover_signer(cluster)
        funding, _, nonce = open_channel(signer)
        other_funding, _, other_nonce = open_channel(signer)
        request = build_request(funding, nonce)
        if not IS_CONTROL:
            group = get_process(cluster, "g")
            cluster.kill_process(group)
            threading.Timer(OUTAGE_S, cluster.restart_process, (group,)).start()

        def is_reestablished():
            return isinstance(try_call(signer.reestablish, 0, [funding.id]), list)

        require(wait_until(is_reestablished, 30), "reestablish fails after the restart")
        cluster.wait_until_signing("t")
        # The restart itself has lost nothing: a channel that did not reconnect keeps its nonce.
        signer.accept_local_commitment(1, [build_request(other_funding, other_nonce)])
        result = try_call(signer.accept_local_commitment, 1, [request])
        check_promise(
            isinstance(result, nestsig.AcceptedCommitment),
            f"the retransmitted commitment raised {result!r}",
        )
