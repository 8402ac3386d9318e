"""A link that is closed for less than `heartbeat_timeout_ms` must not consume the reservations of
the sessions that start meanwhile.

The link from the group `g` to its healthy signer `b` is refused for 400 ms. Sessions with a timeout
of 5 s start 30 ms after it has closed. Each must be signed, at once or when it is repeated. With
`--control`, the closed link is the coordinator's to the signer `a`.
"""

import asyncio
import collections
import contextlib
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

from support.api import (
    get_culprit_paths,
    get_error_code,
    open_connection,
    send_call,
    verify_signature,
)
from support.assertions import IS_CONTROL, check_promise
from support.channels import build_completion, reserve_nonces
from support.cluster import Cluster, write_topology
from support.config import get_config_path, replace_text
from support.processes import reload_process
from support.tcp_proxy import find_free_port

NONCE_IDS = [f"n{index}" for index in range(20)]
OUTAGE_S = 0.4


class Relay:
    def __init__(self, address):
        self.address, self.port, self.writers, self.loop = (
            address,
            find_free_port(),
            [],
            asyncio.new_event_loop(),
        )
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        self.run_coroutine(self.open_listener()).result()

    def run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop)

    async def open_listener(self):
        self.server = await asyncio.start_server(
            self.handle_connection, "127.0.0.1", self.port, reuse_address=True
        )

    async def handle_connection(self, reader, writer):
        async def forward_stream(source, destination):
            with contextlib.suppress(OSError):
                while chunk := await source.read(1 << 20):
                    destination.write(chunk)

        child_reader, child_writer = await asyncio.open_connection(*self.address.rsplit(":", 1))
        self.writers += [writer, child_writer]
        await asyncio.gather(
            forward_stream(reader, child_writer), forward_stream(child_reader, writer)
        )

    async def refuse_connections(self, duration_s):
        self.server.close()
        for writer in self.writers:
            writer.transport.abort()
        await asyncio.sleep(duration_s)
        await self.open_listener()


def test_closed_group_link_consumes_reservations():
    def complete_commitment(nonce_id):
        body, key = completions[nonce_id]
        for _ in range(3):
            answer = send_call(
                connections[nonce_id], "PUT", f"/v1/counterparty-sessions/s-{nonce_id}", body
            )
            if get_error_code(answer) not in ("outcome_unknown", "overloaded"):
                break
        if verify_signature(key, bytes.fromhex(body["message"]), answer):
            return "signed"
        return " ".join(
            [get_error_code(answer), *("/".join(path) for path in get_culprit_paths(answer))]
        )

    with Cluster(
        write_topology(["a", "b", "c"], {"g": ["b", "c"]}, {"t": ["a", "g"]}),
        "--allow-counterparty",
    ) as cluster:
        parent_role, child_name = ("coordinator", "a") if IS_CONTROL else ("group", "b")
        [parent], [child] = (
            cluster.find_processes(parent_role),
            cluster.find_processes("signer", child_name),
        )
        relay = Relay(tomllib.loads(get_config_path(child).read_text())["listen"])
        replace_text(get_config_path(parent), relay.address, f"127.0.0.1:{relay.port}")
        reload_process(parent)
        time.sleep(2)
        cluster.wait_until_signing("t")
        reservations = reserve_nonces(cluster, "t", NONCE_IDS)
        completions = {
            nonce_id: build_completion("t", 1, nonce_id, reservations[nonce_id], timeout_ms=5000)
            for nonce_id in NONCE_IDS
        }
        connections = {nonce_id: open_connection(cluster) for nonce_id in NONCE_IDS}
        for connection in connections.values():
            send_call(connection, "GET", "/v1/ping")

        relay.run_coroutine(relay.refuse_connections(OUTAGE_S))
        time.sleep(0.03)
        started_at = time.monotonic()
        outcomes = collections.Counter(
            ThreadPoolExecutor(len(NONCE_IDS)).map(complete_commitment, NONCE_IDS)
        )
        check_promise(
            outcomes["signed"] == len(NONCE_IDS),
            f"link to {child_name} closed for {OUTAGE_S} s: {dict(outcomes)} after "
            f"{time.monotonic() - started_at:.2f} s of 5 s",
        )
