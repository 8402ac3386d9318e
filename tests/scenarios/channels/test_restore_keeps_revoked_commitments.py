"""Expected: after a restore by the runbook, the store serves no commitment that `revoke` has
erased.

Step 3 of "A lost store" is "Have the clients repeat their erasures". The node does all that
`ChannelSigner` offers: it restarts, repeats its erasures, reconnects, is updated, and removes the
channel. The operator then sets `repeated_erasures`.
`--control` takes the backup after the revocation.
"""

import json
import re

import nestsig
from support.assertions import IS_CONTROL, check_promise, require
from support.channel_node import build_request, open_channel, recover_signer, try_call
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.config import get_config_path, set_store_options
from support.processes import reload_process, restart_with_log
from support.python_client import create_client
from support.recovery import create_backup, recover_store, restore_backup


def test_restore_keeps_revoked_commitments():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        coordinator = cluster.find_processes("coordinator")[0]

        def sign_sessions(id_prefix):
            for index in range(3):
                cluster.wait_until_signing("t", 30, id_prefix=f"{id_prefix}{index}-")

        with recover_signer(cluster) as signer:
            funding, sighash, nonce = open_channel(signer)
            revoked_signature = signer.get_commitment_signature(funding.id, sighash)
            lines = run_setup_command("store", "export", "--config", get_config_path(coordinator))
            [line] = [line for line in lines.splitlines() if revoked_signature.hex() in line]
            sign_sessions("earlier-")
            backup_path = None if IS_CONTROL else create_backup(coordinator)
            signer.revoke(signer.accept_local_commitment(1, [build_request(funding, nonce)]))
            sign_sessions("middle-")
            backup_path = backup_path or create_backup(coordinator)
            sign_sessions("later-")

        restore_backup(coordinator, backup_path)
        output = recover_store(coordinator, "--id-prefix", "second-")
        restart_with_log(cluster, coordinator)
        sign_sessions("second-")
        with recover_signer(cluster) as signer:
            signer.repeat_erasures()
            nonce = signer.reestablish(1, [funding.id])[0].next_nonce
            signer.revoke(signer.accept_local_commitment(2, [build_request(funding, nonce)]))
            signer.remove_channel(funding.id.channel)
        set_store_options(
            coordinator, repeated_erasures=re.search(r'erasures = ("\w+")', output)[1]
        )
        require(reload_process(coordinator), "the coordinator refused repeated_erasures")

        session = try_call(create_client(cluster).get_session, json.loads(line)["id"])
        check_promise(
            isinstance(session, nestsig.NestsigError) or session.signature != revoked_signature,
            "GetSession returns the complete signature of the revoked commitment 0",
        )
