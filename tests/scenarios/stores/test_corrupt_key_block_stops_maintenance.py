"""Expected: a corrupt block of keys affects only the records in it.

One byte changes in a block of keys of a running embedded store. A full backup must still save the
other records, and retention must still delete them. With `--control`, no byte changes.
"""

import asyncio
from pathlib import Path

from support.api import create_uuid7, describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.concurrency import wait_until
from support.config import get_config_path, get_store_directory, set_store_options
from support.http2 import create_clients, send_at_rate
from support.processes import restart_and_wait

# This many keys precede the corrupt one, and follow it. They fill more than a block of 16 KiB.
SESSION_COUNT = 400
MARKER = "QWERTYUIOPASDFGHJKLZXCVBNM"


def create_damaged_store(cluster, **store_options):
    """Return the ID of a session whose key follows the corrupt block."""
    [coordinator] = cluster.find_processes("coordinator")
    prefixes = ["a"] * SESSION_COUNT + ["b-" + MARKER] + ["c"] * SESSION_COUNT
    session_ids = [f"{prefix}-{create_uuid7()}-{create_uuid7()}" for prefix in prefixes]
    [client] = create_clients(cluster)
    requests = [
        ("PUT", f"/v1/sessions/{session_id}", {"tree": "t", "message": "00", "timeout_ms": 20000})
        for session_id in session_ids
    ]
    answers = asyncio.run(send_at_rate(client, 800, requests))
    require(all("signature" in answer for answer in answers), "a session was not signed")
    set_store_options(coordinator, **store_options)
    restart_and_wait(cluster, coordinator)
    # The session history has the ID too, in the file of values.
    [(path, offset)] = [
        (path, offset)
        for path in get_store_directory(coordinator).glob("*.sst")
        if (offset := path.read_bytes().find(MARKER.encode())) >= 0
        and b"namerecords" in path.read_bytes()
    ]
    if not IS_CONTROL:
        with open(path, "r+b") as table:
            table.seek(offset)
            table.write(b"?")
    return max(session_ids)


def test_corrupt_key_block_prevents_backup() -> None:
    with create_two_signer_cluster() as cluster:
        create_damaged_store(cluster)
        config = get_config_path(cluster.find_processes("coordinator")[0])
        root = Path(cluster.directory.name)
        _, output = run_command("store", "backup", "--config", config, "--output", root / "backup")
        check_promise(
            (root / "backup").exists() or (root / "backup.partial").exists(),
            f"no record was saved: {output}",
        )


def test_corrupt_key_block_stops_retention() -> None:
    with create_two_signer_cluster() as cluster:
        path = f"/v1/sessions/{create_damaged_store(cluster, retention_s=5)}"

        def look_up_session():
            return describe_answer(cluster.send_request("GET", path))

        wait_until(lambda: look_up_session() == "expired", 15)
        answer = look_up_session()
    check_promise(answer == "expired", f"after three retention periods, an ID answers {answer}")
