"""Expected (S8, P14): `store move` deletes a store only once its complete copy exists.

Fault: two coordinators with separate stores share a full disk. Both are moved with the runbook's
`--to large-volume`, and the second command starts while the first is copying. strace makes each
sync take 200 ms, in place of large stores. `--control` gives each its own `--to`.
"""

from support.api import describe_answer, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, run_command
from support.concurrency import wait_until
from support.config import get_config_path, get_store_directory
from support.processes import is_ready, read_log_tail, restart_with_log, stop_process

SLOW_SYNCS = ["strace", "-f", "-e", "trace=fsync", "-e", "inject=fsync:delay_exit=200000"]


def test_concurrent_moves_destroy_store():
    with create_two_signer_cluster() as first, create_two_signer_cluster() as second:
        signature = sign_until_recorded(first, "payment")
        sign_until_recorded(second, "other")
        coordinators = [cluster.find_processes("coordinator")[0] for cluster in (first, second)]
        for coordinator in coordinators:
            stop_process(coordinator)
        volume = first.cluster_file.parent / "large-volume"
        moves = [
            [*SLOW_SYNCS, BINARY, "store", "move", "--config", get_config_path(coordinator), "--to"]
            for coordinator in coordinators
        ]
        entry_count = len(list(get_store_directory(coordinators[0]).iterdir()))
        first_move = first.spawn([*moves[0], volume])
        is_copying = wait_until(lambda: len(list(volume.glob("*/*"))) > entry_count // 2, 20, 0.01)
        require(is_copying, "the first command has not copied half of the files")
        second_move = second.spawn([*moves[1], volume / "second" if IS_CONTROL else volume])
        statuses = [move.wait(60) for move in (first_move, second_move)]

        child = restart_with_log(first, coordinators[0])
        wait_until(lambda: is_ready(coordinators[0]) or child.poll() is not None, 10)
        answer, log_line = first.sign("payment", "t", b"m"), read_log_tail(coordinators[0], 1)
        copies = [
            path.parent
            for path in first.cluster_file.parent.rglob("CURRENT")
            if '"payment"' in run_command("store", "export", "--directory", path.parent)[1]
        ]
    check_promise(
        answer.get("signature") == signature,
        f"the moves exited with {statuses}; the first store answers {describe_answer(answer)}, "
        f"and its record is in the directories {copies}: {log_line}",
    )
