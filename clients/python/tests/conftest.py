"""Runs `nestsig dev up` for the tests."""

import contextlib
import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

import nestsig

TOPOLOGY = """
signers = ["alice", "bob", "carol"]
groups = { pair = ["bob", "carol"] }
trees = { main = ["alice", "pair"] }
"""
# Long enough for a loaded machine.
TIMEOUT_MS = 30_000
GENERATOR = bytes.fromhex("0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798")


class DevCluster:
    def __init__(self, cluster_path: Path) -> None:
        self.directory = cluster_path.parent
        self.config = nestsig.Cluster.load(cluster_path)
        document = json.loads(cluster_path.read_text())
        self.http_url: str = document["coordinators"][0]["http_url"]
        self.processes: list[dict[str, Any]] = document["processes"]

    @contextlib.contextmanager
    def pause_process(self, name: str) -> Iterator[None]:
        pid = next(process["pid"] for process in self.processes if process["name"] == name)
        os.kill(pid, signal.SIGSTOP)
        try:
            threads = list(Path(f"/proc/{pid}/task").glob("*/status"))
            while not all("(stopped)" in status.read_text() for status in threads):
                time.sleep(0.01)
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    @contextlib.contextmanager
    def restart_process(self, name: str) -> Iterator[None]:
        """Kill a process, and run its replacement for the duration of the context."""
        process = next(process for process in self.processes if process["name"] == name)
        os.kill(process["pid"], signal.SIGKILL)
        while Path(f"/proc/{process['pid']}").exists():
            time.sleep(0.01)
        with subprocess.Popen(process["command"]) as replacement:
            try:
                yield
            finally:
                replacement.kill()


@pytest.fixture(scope="module")
def cluster(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[DevCluster]:
    directory = tmp_path_factory.mktemp("cluster")
    (directory / "topology.toml").write_text(TOPOLOGY)
    arguments = ["--topology", "topology.toml", "--data-dir", "data", "--allow-counterparty"]
    arguments += getattr(request.module, "CLUSTER_OPTIONS", [])
    command = [os.environ.get("NESTSIG_BINARY", "nestsig"), "dev", "up", *arguments]
    cluster_path = directory / "data" / "cluster.json"
    with subprocess.Popen(command, cwd=directory) as supervisor:
        try:
            while not cluster_path.exists():
                assert supervisor.poll() is None, "`nestsig dev up` exited"
                time.sleep(0.02)
            yield DevCluster(cluster_path)
        finally:
            supervisor.terminate()


@pytest.fixture
def client(cluster: DevCluster) -> Iterator[nestsig.Client]:
    with nestsig.Client(cluster.config) as client:
        yield client
