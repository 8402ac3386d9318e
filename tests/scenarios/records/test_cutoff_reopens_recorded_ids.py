"""Fault: one client's clock is ahead when it creates two UUIDv7 IDs. After a backup, the result of
the first is erased and the second is signed. The store is lost, and `store recover` takes the
present as its cutoff: because it demands `--cutoff-ms`, or because the witnesses are lost too.

Expected (docs/storage.md, What an old backup means): the erased result is withheld until
`repeated_erasures` is set, and the lost ID gets no second signature. With `--control`, the client's
clock is correct.
"""

import time

import pytest

from support.api import create_uuid7, describe_answer, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.recovery import create_backup, recover_store, restore_backup, try_recover_store
from support.store_witnesses import find_store_witnesses, get_state_path, start_processes


@known_issue
@pytest.mark.parametrize(
    ("option", "clock_offset_s"), [("--cutoff-ms", 3600), ("--replace-witnesses", 300)]
)
def test_cutoff_reopens_recorded_ids(option: str, clock_offset_s: int) -> None:
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        client_time_s = time.time() + (0 if IS_CONTROL else clock_offset_s)
        erased_id, lost_id = create_uuid7(client_time_s), create_uuid7(client_time_s + 0.01)
        sign_until_recorded(cluster, erased_id)
        backup_path = create_backup(coordinator)
        erasure = cluster.send_request("DELETE", f"/v1/sessions/{erased_id}")
        require(erasure.get("erased"), f"the erasure answers {erasure}")
        sign_until_recorded(cluster, lost_id)

        restore_backup(coordinator, backup_path)
        if option == "--replace-witnesses":
            witnesses = find_store_witnesses(cluster)
            for witness in witnesses:
                cluster.kill_process(witness)
                get_state_path(witness).unlink()
            start_processes(cluster, witnesses)
            recover_store(coordinator, option)
        else:
            status, output = try_recover_store(coordinator)
            require(status == 0 or option in output, f"store recover failed: {output}")
            recover_store(coordinator, option, int(time.time() * 1000))
        start_processes(cluster, [coordinator])
        erased_outcome = describe_answer(cluster.send_request("GET", f"/v1/sessions/{erased_id}"))
        lost_outcome = describe_answer(cluster.sign(lost_id, "t", b"another message"))
    check_promise(
        (erased_outcome, lost_outcome) == ("outcome_unknown", "expired"),
        f"the erased session answers {erased_outcome}, and the lost ID answers {lost_outcome} "
        "for another message",
    )
