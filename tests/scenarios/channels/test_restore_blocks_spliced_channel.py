"""Expected: after an accepted loss, clients can finish their erasures before `repeated_erasures`
is set.

A splice is signed before the backup, and locks after the restore. The manual sets
`repeated_erasures` only after the clients' erasures, so `retain_fundings`, `revoke` and
`reestablish` must work without it. `--control` locks the splice before the backup.
"""

from support.assertions import IS_CONTROL, check_promise
from support.channel_node import (
    build_request,
    negotiate_splice,
    open_channel,
    recover_signer,
    try_call,
)
from support.cluster import create_two_signer_cluster
from support.processes import restart_with_log
from support.recovery import create_backup, recover_store, restore_backup


def test_restore_blocks_spliced_channel():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        signer, coordinator = recover_signer(cluster), cluster.find_processes("coordinator")[0]
        funding, _, _ = open_channel(signer)
        splice, input_request = negotiate_splice(signer, funding)
        signer.sign_splice_input(splice.id, input_request)
        if IS_CONTROL:
            signer.retain_fundings([splice.id])

        def sign_sessions(id_prefix):
            for index in range(3):
                cluster.wait_until_signing("t", 30, id_prefix=f"{id_prefix}{index}-")

        sign_sessions("earlier-")
        backup_path = create_backup(coordinator)
        sign_sessions("later-")
        restore_backup(coordinator, backup_path)
        recover_store(coordinator, "--id-prefix", "second-")
        restart_with_log(cluster, coordinator)
        sign_sessions("second-")

        results = {"retain_fundings": try_call(signer.retain_fundings, [splice.id])}
        accepted = signer.accept_local_commitment(1, [build_request(splice, splice.next_nonce)])
        results["revoke"] = try_call(signer.revoke, accepted)
        results["reestablish"] = try_call(signer.reestablish, 1, [splice.id])
        errors = {name: error for name, error in results.items() if isinstance(error, Exception)}
        check_promise(
            not errors, f"after the restore, {list(errors)} failed: {errors.get('revoke')!r}"
        )
