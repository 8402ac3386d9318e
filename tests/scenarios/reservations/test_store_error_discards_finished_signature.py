"""One failed write must not lose a reserved nonce whose signature the running coordinator has
already verified.

Each of 5 sessions has a timeout of 5 s. One connection to PostgreSQL is reset as the coordinator
sends that session's record. The server, its other connections and all nodes keep running, so each
session must be signed, at once or when it is repeated. With `--control`, no connection is reset.
"""

import contextlib
import shutil
import tempfile
import time
from pathlib import Path

from support.api import can_sign, count_answers, get_error_code, send_long_request
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import create_completions
from support.cluster import Cluster, write_topology
from support.postgres import start_on_new_store, start_server
from support.tcp_proxy import TcpProxy


class ResettingProxy(TcpProxy):
    """Closes the connection instead of forwarding the first request that contains all of
    `patterns`.
    """

    patterns, reset_count = None, 0

    def receive_chunks(self, source, chunks, is_server):
        with contextlib.suppress(OSError):
            while chunk := source.recv(65536):
                if (
                    not is_server
                    and (patterns := self.patterns)
                    and all(pattern in chunk for pattern in patterns)
                ):
                    self.patterns, self.reset_count = None, self.reset_count + 1
                    break
                chunks.put((0, chunk))
        chunks.put((0, b""))


def test_store_error_discards_finished_signature():
    def complete_session(session_id, body):
        # A session's record has the key `s` + ID, and only its insertion has a write intent.
        proxy.patterns = None if IS_CONTROL else [b"s" + session_id.encode(), b"\0intent"]
        for _ in range(5):
            answer = send_long_request(
                cluster, "PUT", f"/v1/counterparty-sessions/{session_id}", body
            )
            if get_error_code(answer) not in ("outcome_unknown", "overloaded"):
                break
            time.sleep(0.2)
        return answer

    topology = write_topology(["a", "b"], {}, {"t": ["a", "b"]})
    with (
        Cluster(topology, "--allow-counterparty") as cluster,
        tempfile.TemporaryDirectory() as root,
        contextlib.ExitStack() as stack,
    ):
        shutil.chown(root, "postgres")
        proxy = ResettingProxy(start_server(cluster, stack, Path(root) / "primary")[0])
        start_on_new_store(cluster, [[proxy.port]])
        require(can_sign(cluster, 10), "no signature")
        bodies = create_completions(cluster, 5, timeout_ms=5000)
        counts = count_answers(
            [complete_session(f"commitment-{index}", body) for index, body in enumerate(bodies)]
        )
        require(
            IS_CONTROL or proxy.reset_count == len(bodies),
            f"{proxy.reset_count} connections were reset, expected {len(bodies)}",
        )
        check_promise(
            set(counts) == {"signed"},
            f"after {proxy.reset_count} reset connections to PostgreSQL, {len(bodies)} "
            f"sessions answer {counts}",
        )
