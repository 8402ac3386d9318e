"""Fault: a coordinator crashes directly after an answer. The signers are lost later, while its peer
is idle.

Expected (docs/storage.md, Bookmarks): the peer issues a bookmark once the writer's statuses end,
and so returns the record without a child.
"""

import signal
from pathlib import Path

from support.api import describe_answer
from support.assertions import check_promise, require
from support.concurrency import wait_until
from support.config import get_config_path
from support.postgres import start_cluster, start_on_new_store, start_server
from support.processes import is_ready, stop_process


def test_peer_withholds_last_records_of_crashed_writer() -> None:
    with start_cluster("--coordinators", 2) as (cluster, root, stack):
        port, _ = start_server(cluster, stack, root / "primary")
        writer, peer = coordinators = start_on_new_store(cluster, [[port], [port]])
        signers = cluster.find_processes("signer")
        require(wait_until(lambda: all(map(is_ready, coordinators)), 15), "not ready")
        cluster.wait_until_signing("t")
        bookmark_file = Path(peer["data_dir"]) / "store.bookmark"

        def is_held(bookmark):
            paths = (get_config_path(signer).with_suffix(".bookmarks") for signer in signers)
            return all(path.exists() and bookmark.hex() in path.read_text() for path in paths)

        def is_returned():
            answer = cluster.send_request("GET", "/v1/sessions/commitment", None, 1)
            return describe_answer(answer) == "signed"

        def has_new_bookmark():
            bookmark = bookmark_file.read_bytes()
            return bookmark != old_bookmark and is_held(bookmark)

        # Each link that opens causes a bookmark. After this wait, the peer has no such link left.
        old_bookmark = b""
        require(wait_until(has_new_bookmark, 15), "a signer lacks the peer's bookmark")
        require("signature" in cluster.sign("commitment", "t", b"m"), "no signature")
        old_bookmark = bookmark_file.read_bytes()
        stop_process(writer, signal.SIGKILL)
        check_promise(wait_until(has_new_bookmark, 15), "the peer issues no bookmark")
        for signer in signers:
            stop_process(signer, signal.SIGKILL)
        check_promise(wait_until(is_returned, 15), "the peer withholds an answered record")
