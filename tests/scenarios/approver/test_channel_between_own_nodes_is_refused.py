"""Expected: two honest nodes that share a tree, with disjoint key indexes as in the guide's
example, can open a channel to each other. With `--control`, the second node's channel has an
outside peer.

Fault: the approver identifies a funding output by its key and outpoint, which both ends share. The
second end's description has `local` and `remote` exchanged, so it is refused as another
registration.
"""

from pathlib import Path

import nestsig
from support import musig
from support.approved_channels import Funding, RefusalError, start_channel_cluster
from support.assertions import IS_CONTROL, check_promise, known_issue
from support.bolt import OWNER, PEER
from support.python_client import create_client

CAPACITY_SAT, BALANCE_SAT = 10_000_000, 6_000_000


def create_counterparty(funding_key):
    """Return a counterparty that only sends nonces."""
    return type("TreeCounterparty", (musig.Counterparty,), {"KEY": funding_key})


@known_issue
def test_channel_between_own_nodes_is_refused():
    options = {"channel_limit_sat": 100_000_000, "parties": (OWNER, PEER)}
    with start_channel_cluster(**options) as (cluster, approver, first_signer):
        second_signer = nestsig.ChannelSigner.recover(
            create_client(cluster),
            Path(cluster.directory.name) / "second.db",
            tree="t",
            key_indexes=range(100_000, 200_000),
        )
        first_new, second_new = first_signer.open(), second_signer.open()
        first = Funding(first_signer, first_new, create_counterparty(second_new.funding_key))
        peer_key = musig.Counterparty.KEY if IS_CONTROL else first_new.funding_key
        second = Funding(second_signer, second_new, create_counterparty(peer_key))
        first.set_parameters(CAPACITY_SAT, is_opener=True)
        second.set_parameters(CAPACITY_SAT, first.parameters.funding_txid, local=PEER, remote=OWNER)

        first.sign_remote_commitment(0, BALANCE_SAT)
        reason = None
        try:
            second.sign_remote_commitment(0, CAPACITY_SAT - BALANCE_SAT)
        except RefusalError:
            reason = approver.read_last_reason()
        check_promise(reason is None, f"the second node's first commitment is refused: {reason}")
