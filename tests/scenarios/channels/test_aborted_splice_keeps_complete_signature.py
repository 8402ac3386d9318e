"""Expected: `retain_fundings` after `tx_abort` leaves no signature that can publish the aborted
splice.

The peer has sent `tx_signatures` first. The node completes the input, and aborts before it sends
its own, which deletes its commitment on the new output. The store must not keep the splice's
complete signature. `--control` locks the splice instead.
"""

from support.assertions import IS_CONTROL, check_promise
from support.channel_node import build_request, negotiate_splice, open_channel, recover_signer
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.config import get_config_path


def test_aborted_splice_keeps_complete_signature():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        signer = recover_signer(cluster)
        funding, _, _ = open_channel(signer)
        splice, request = negotiate_splice(signer, funding)
        signature = signer.sign_splice_input(splice.id, request).signature
        retained = splice if IS_CONTROL else funding
        signer.retain_fundings([retained.id])
        nonce = signer.reestablish(0, [retained.id])[0].next_nonce
        signer.revoke(signer.accept_local_commitment(1, [build_request(retained, nonce)]))

        config_path = get_config_path(cluster.find_processes("coordinator")[0])
        records = run_setup_command("store", "export", "--config", config_path)
        check_promise(
            signature.hex() not in records, "the store has the aborted splice's signature"
        )
