"""Expected: with one of three members down, a restart of the others stops the store for only a few
seconds (docs/replication.md, Restarts).

One machine is gone. As the manual asks, the operator first adds its replacement to every file's
`members`. Before that machine runs, one of the two survivors restarts with its intact disk. With
`--control`, the files do not list the replacement.
"""

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, known_issue
from support.cluster import create_two_signer_cluster
from support.config import get_config_path, replace_text
from support.processes import read_log_tail, restart_with_log, stop_process
from support.tcp_proxy import find_free_port

FIRST_ENTRY = "[[store.members]]\nid = 0\n"


@known_issue
def test_listed_future_member_blocks_rejoin():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        *survivors, lost = cluster.find_processes("coordinator")
        cluster.kill_process(lost)
        cluster.wait_until_signing("t")
        if not IS_CONTROL:
            entry = f'[[store.members]]\nid = 3\naddress = "127.0.0.1:{find_free_port()}"\n\n'
            for member in survivors:
                replace_text(get_config_path(member), FIRST_ENTRY, entry + FIRST_ENTRY)
        stop_process(survivors[1])
        restart_with_log(cluster, survivors[1])
        check_promise(
            can_sign(cluster, 30),
            f"two of three members run with current disks, but sign nothing for 30 s\n"
            f"{read_log_tail(survivors[1], 1)}",
        )
