"""Fault: the embedded store's file system has free blocks but no free inode, so creating a file
fails with ENOSPC. After the next flush the coordinator closes its store, cannot reopen it, and
returns no recorded answer.

Expected: as storage.md states for a full disk, writes fail and lookups work. With `--control` the
blocks are exhausted instead.
"""

import contextlib
import secrets
import subprocess
import tempfile
import time
from pathlib import Path

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until


def test_exhausted_inodes_block_lookups():
    volume = tempfile.TemporaryDirectory()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=64m,nr_inodes=200", "tmpfs", volume.name], check=True
    )
    try:
        with create_two_signer_cluster(
            "--store-dir", volume.name, "--erasure-purge-delay-s", 1
        ) as cluster:
            signature = cluster.sign("commitment", "t", b"m").get("signature")
            require(signature and "signature" in cluster.sign("revoked", "t", b"m"), "no signature")
            cluster.send_request(
                "DELETE", "/v1/sessions/revoked"
            )  # Its purge flushes, as every 32 MiB of records does.
            with contextlib.suppress(OSError):
                for index in range(200):
                    (Path(volume.name) / f"filler-{index}").write_bytes(
                        bytes(1 << 20 if IS_CONTROL else 0)
                    )
            time.sleep(3)
            codes = {
                get_error_code(cluster.sign(secrets.token_hex(16), "t", bytes(32))) or "signed"
                for _ in range(50)
            }
            time.sleep(2)
            is_returned = wait_until(
                lambda: (
                    cluster.send_request("GET", "/v1/sessions/commitment").get("signature")
                    == signature
                ),
                10,
            )
            answer = (
                "the signature"
                if is_returned
                else cluster.send_request("GET", "/v1/sessions/commitment")
            )
    finally:
        subprocess.run(["umount", "--lazy", volume.name])
    check_promise(
        is_returned,
        f"new sessions answer {sorted(codes)}; GetSession of a recorded one answers {answer}",
    )
