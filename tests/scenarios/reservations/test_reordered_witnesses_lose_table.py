"""Expected: every reservation stays live, since no replica and no first witness has restarted.

Trigger: the owner of three sharing replicas retires their first witnesses. Each replica's second
witness becomes its first, by `config set-replication`, `config check` and one reload at a time,
after which all three are ready. The former first witnesses, which are now no replica's first, then
restart. With `--control` the order of the witnesses stays, and the second witnesses restart
likewise.
"""

import time

from support.assertions import IS_CONTROL, require
from support.cluster import create_two_signer_cluster
from support.processes import get_process, restart_with_log, stop_process
from support.signer_replicas import (
    copy_witness_lists,
    read_witnesses,
    reload_in_turn,
    set_replication,
    write_witnesses,
)
from support.tables import TABLE_OPTIONS, Reservations, wait_for_members, wait_until_ready


def test_reordered_witnesses_lose_table() -> None:
    with create_two_signer_cluster(*TABLE_OPTIONS) as cluster:
        signers = cluster.find_processes("signer")
        copy_witness_lists(cluster, "a", "b")
        reservations = Reservations(cluster, 50)
        for name in () if IS_CONTROL else ("a", "b"):
            replicas = cluster.find_processes("signer", name)
            for replica in replicas:
                write_witnesses(replica, read_witnesses(replica)[::-1])
            set_replication(replicas)
            reload_in_turn(replicas)
        time.sleep(3)
        wait_for_members(signers)
        reservations.check_states("live", "after the reloads")

        first_names, second_names = (
            {read_witnesses(signer)[index]["name"] for signer in signers} for index in (0, 1)
        )
        require(not first_names & second_names, "a second witness is another replica's first")
        witnesses = [get_process(cluster, name) for name in sorted(second_names)]
        for witness in witnesses:
            stop_process(witness)
        for witness in witnesses:
            restart_with_log(cluster, witness)
        wait_until_ready(witnesses + signers)
        wait_for_members(signers)
        situation = f"after a restart of {sorted(second_names)}, and of no first witness"
        reservations.check_states("live", situation)
        reservations.check_signing(10, situation)
