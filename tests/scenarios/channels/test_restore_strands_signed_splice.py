"""Expected: `sign_splice_input` may be repeated, and never tells a node to abort a splice that it
has signed.

The node signs a splice's input first and sends `tx_signatures`, so the peer can publish the
splice. The record store is then restored from an earlier backup, by the manual. The repeat must
return the same partial signature, and the call with the peer's part the complete one. `--control`
takes the backup after the signature.
"""

import dataclasses
import re

from support.assertions import IS_CONTROL, check_promise
from support.channel_node import negotiate_splice, open_channel, recover_signer, try_call
from support.cluster import create_two_signer_cluster
from support.config import set_store_options
from support.processes import restart_with_log
from support.recovery import create_backup, recover_store, restore_backup


def test_restore_strands_signed_splice():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        signer, coordinator = recover_signer(cluster), cluster.find_processes("coordinator")[0]
        funding, _, _ = open_channel(signer)
        backup_path = None if IS_CONTROL else create_backup(coordinator)
        splice, complete_request = negotiate_splice(signer, funding)
        first_request = dataclasses.replace(complete_request, counterparty_signature=None)
        sent = signer.sign_splice_input(splice.id, first_request)
        for index in range(3):
            cluster.wait_until_signing("t", id_prefix=f"later-{index}-")

        restore_backup(coordinator, backup_path or create_backup(coordinator))
        output = recover_store(coordinator, "--id-prefix", "second-")
        if match := re.search(r'repeated_erasures = ("\w+")', output):
            set_store_options(coordinator, repeated_erasures=match[1])
        restart_with_log(cluster, coordinator)
        cluster.wait_until_signing("t", 30, id_prefix="second-")

        signer.reestablish(0, [funding.id, splice.id])
        repeated = try_call(signer.sign_splice_input, splice.id, first_request)
        completed = try_call(signer.sign_splice_input, splice.id, complete_request)
        check_promise(
            repeated == sent and getattr(completed, "signature", None),
            f"the repeat of a sent input gave {repeated!r}, and its completion {completed!r}",
        )
