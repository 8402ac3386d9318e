"""A coordinator's audit key is replaced. Later its store and key are restored from a file-level
copy that precedes the replacement.

Expected: the witnesses refuse the copy. With `--control`, the key never changes.
"""

import secrets
import shutil
import time
from pathlib import Path

from support.api import can_sign
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.config import get_config_path, get_store_directory
from support.processes import restart_with_log, stop_process


def test_unknown_audit_key_admits_old_store() -> None:
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        store_directory = get_store_directory(coordinator)
        key_path = get_config_path(coordinator).with_name("audit.key")
        original_key = key_path.read_text()
        cluster.wait_until_signing("t")
        stop_process(coordinator)
        store_copy = shutil.copytree(store_directory, Path(cluster.directory.name) / "copy")
        if not IS_CONTROL:
            key_path.write_text(secrets.token_hex(32))
        restart_with_log(cluster, coordinator)
        cluster.wait_until_signing("t")
        require("signature" in cluster.sign("payment", "t", b"pay alice"), "no signature")
        time.sleep(1)
        stop_process(coordinator)
        shutil.rmtree(store_directory)
        store_copy.rename(store_directory)
        key_path.write_text(original_key)
        restart_with_log(cluster, coordinator)
        can_sign(cluster, 8)
        answer = cluster.sign("payment", "t", b"pay bob")
    check_promise(
        "signature" not in answer, "the older copy signed the confirmed ID for another message"
    )
