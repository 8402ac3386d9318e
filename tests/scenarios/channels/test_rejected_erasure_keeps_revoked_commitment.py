"""Expected: `revoke` returns only once nestsig has erased the earlier commitment's signature.

The node starts once with `timeout_ms=120000`, which `recover` accepts and each call rejects. After
a restart with the default, the update is repeated and revoked. The store must not have the
complete signature of commitment 0. `--control` leaves out the start with that timeout.
"""

import json

from support.assertions import IS_CONTROL, check_promise
from support.channel_node import build_request, open_channel, recover_signer, try_call
from support.cluster import create_two_signer_cluster
from support.commands import run_setup_command
from support.config import get_config_path


def test_rejected_erasure_keeps_revoked_commitment():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        with recover_signer(cluster) as signer:
            funding, sighash, nonce = open_channel(signer)
            revoked_signature = signer.get_commitment_signature(funding.id, sighash).hex()
        request = build_request(funding, nonce)

        def try_update():
            with recover_signer(cluster, timeout_ms=120_000) as signer:
                signer.accept_local_commitment(1, [request])

        if not IS_CONTROL:
            try_call(try_update)
        with recover_signer(cluster) as signer:
            signer.revoke(signer.accept_local_commitment(1, [request]))
            signer.remove_channel(funding.id.channel)

        config_path = get_config_path(cluster.find_processes("coordinator")[0])
        lines = run_setup_command("store", "export", "--config", config_path).splitlines()
        ids = [json.loads(line)["id"] for line in lines if revoked_signature in line]
        check_promise(not ids, f"after revoke and remove_channel, session {ids} has commitment 0")
