"""Expected (B5, R28): an ID that was signed is never signed for another message. `store revert`
refuses an `--id-prefix` that clients have used, as it does if the backup has such an ID.

Fault: the store is lost twice. The backup for the second loss was taken right after the first
recovery, so it lists `second-` as an open prefix, but has no such ID yet. The operator runs the
manual's command with `--id-prefix second-` both times. `--control` uses `third-` the second time.
"""

import shutil

from support.api import describe_answer, sign_until_recorded
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path, get_store_directory
from support.recovery import create_backup, delete_store
from support.store_witnesses import start_processes


@known_issue
def test_reused_prefix_signs_id_twice():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        backup_path = create_backup(coordinator)
        revert = ("store", "revert", "--config", get_config_path(coordinator), "--input")
        revert += (backup_path, "--accept-data-loss", "--id-prefix")
        sign_until_recorded(cluster, "payment-1")
        delete_store(coordinator)
        require(run_command(*revert, "second-")[0] == 0, "the first revert failed")
        shutil.rmtree(f"{get_store_directory(coordinator)}.lost")
        start_processes(cluster, [coordinator])

        backup_path.unlink()
        create_backup(coordinator)
        sign_until_recorded(cluster, "second-payment-1")
        delete_store(coordinator)
        status, output = run_command(*revert, "third-" if IS_CONTROL else "second-")
        if status != 0:
            require(run_command(*revert, "third-")[0] == 0, "a new prefix is refused too")
        start_processes(cluster, [coordinator])
        answer = cluster.sign("second-payment-1", "t", b"another message")
    check_promise(
        "signature" not in answer,
        f"a signed ID answers {describe_answer(answer)} for another message after: {output!r}",
    )
