#!/usr/bin/env python3
"""Prints the bytes of table files per session and per erased channel update, after a purge.

An update is a reservation and two counterparty sessions. Until its erasure, each session takes
about 210 bytes more. With several coordinators, one with a reserved nonce stores its ID once more.
"""

from __future__ import annotations

import http.client
import json
import secrets
import signal
import ssl
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import ROOT, Cluster, Json, start_cluster

THREAD_COUNT = 32
ITEMS_PER_THREAD = 150


def generate_ordered_id() -> str:
    """Returns a UUIDv7."""
    random_bits = uuid.uuid4().int & (1 << 76) - 1
    return str(uuid.UUID(int=time.time_ns() // 10**6 << 80 | 7 << 76 | random_bits))


def generate_random_id() -> str:
    """Returns a UUIDv4."""
    return str(uuid.uuid4())


class Workload:
    """The calls of one connection."""

    def __init__(self, cluster: Cluster, generate_id: Callable[[], str]) -> None:
        contents = json.loads(cluster.cluster_file.read_text())
        tls = ssl.create_default_context(cafile=contents["client_tls"]["ca"])
        tls.load_cert_chain(contents["client_tls"]["certificate"], contents["client_tls"]["key"])
        address = contents["coordinators"][0]["http_url"].removeprefix("https://")
        self.connection = http.client.HTTPSConnection(address, context=tls)
        self.counterparty_point = contents["signer_keys"]["ops-1"]
        self.generate_id = generate_id

    def send_call(self, method: str, path: str, body: Json | None = None) -> None:
        """Sends one call on the custody tree, which must succeed."""
        encoded_body = json.dumps({"tree": "custody", **body}) if body else None
        self.connection.request(method, path, encoded_body)
        answer = json.load(self.connection.getresponse())
        if "error" in answer:
            raise RuntimeError(f"{method} {path}: {answer}")

    def sign_session(self) -> None:
        """Signs a random message under a random channel's key."""
        body = {"channel": secrets.randbelow(120_000), "message": secrets.token_hex(32)}
        self.send_call("PUT", f"/v1/sessions/{self.generate_id()}", body)

    def update_channel(self) -> None:
        """Reserves a nonce, signs both commitments and erases them."""
        channel, nonce_id = secrets.randbelow(120_000), self.generate_id()
        self.send_call("PUT", f"/v1/nonces/{nonce_id}", {"channel": channel})
        for fields in ({}, {"nonce_id": nonce_id}):
            session_id = self.generate_id()
            body = {
                "channel": channel,
                "message": secrets.token_hex(32),
                "taproot": "bip86",
                "counterparty_key": self.counterparty_point,
                "counterparty_nonce": self.counterparty_point * 2,
            }
            self.send_call("PUT", f"/v1/counterparty-sessions/{session_id}", body | fields)
            self.send_call("DELETE", f"/v1/sessions/{session_id}")


def measure_bytes(run_item: Callable[[Workload], None], generate_id: Callable[[], str]) -> float:
    """Returns the stored bytes per call of `run_item`."""
    with start_cluster(
        (ROOT / "topologies/custody.toml").read_text(), "--allow-counterparty"
    ) as cluster:

        def run_items(_: int) -> None:
            workload = Workload(cluster, generate_id)
            for _ in range(ITEMS_PER_THREAD):
                run_item(workload)

        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            list(executor.map(run_items, range(THREAD_COUNT)))
        # Only an erasure schedules a purge.
        Workload(cluster, generate_id).update_channel()
        [coordinator] = cluster.list_processes("coordinator")
        cluster.stop_process(coordinator, signal.SIGTERM)
        config = Path(coordinator["data_dir"], "config.toml")
        config.write_text(
            config.read_text().replace("[store]", "[store]\nerasure_purge_delay_s = 0")
        )
        cluster.start_process(coordinator)
        while "purged erased values" not in config.with_name("process.log").read_text():
            time.sleep(0.1)
        cluster.stop_process(coordinator, signal.SIGTERM)
        size = sum(path.stat().st_size for path in config.parent.glob("store/*.sst"))
        return size / (THREAD_COUNT * ITEMS_PER_THREAD)


if __name__ == "__main__":
    for id_kind, generator in (("UUIDv7", generate_ordered_id), ("UUIDv4", generate_random_id)):
        for item in (Workload.sign_session, Workload.update_channel):
            print(
                f"{id_kind} {item.__name__}: {measure_bytes(item, generator):.0f} bytes", flush=True
            )
