"""A development cluster that a benchmark starts, loads and disturbs."""

from __future__ import annotations

import json
import os
import select
import signal
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

Json = dict[str, Any]

ROOT = Path(__file__).resolve().parent.parent
NESTSIG = os.environ.get("NESTSIG_BINARY", str(ROOT / "target/release/nestsig"))
# Added to every `nestsig dev up`, such as `--arithmetic avx2`.
DEV_UP_OPTIONS = os.environ.get("NESTSIG_DEV_UP_OPTIONS", "").split()
READY_TIMEOUT_S = 30


class Cluster:
    """The processes of one `nestsig dev up`."""

    def __init__(self, cluster_file: Path) -> None:
        self.cluster_file = cluster_file
        self.processes: list[Json] = json.loads(cluster_file.read_text())["processes"]
        self.extra_processes: list[subprocess.Popen[bytes]] = []

    def run_command(self, arguments: str) -> str:
        """Runs `nestsig ARGUMENTS` against this cluster and returns its standard output."""
        environment = {**os.environ, "NESTSIG_CLUSTER": str(self.cluster_file)}
        command = [NESTSIG, *arguments.split()]
        return subprocess.check_output(command, env=environment, text=True)

    def run_bench(self, rate: int, duration_s: int, options: str = "") -> Json:
        """Returns the report of `nestsig bench`, on all trees unless `options` names one."""
        trees = "" if "--tree" in options else "--all-trees"
        arguments = f"bench --json --rate {rate} --duration-s {duration_s} {trees} {options}"
        report: Json = json.loads(self.run_command(arguments))
        return report

    def inject_fault(self, name: str, fault: str) -> None:
        """Applies `fault` to every replica of the node `name`."""
        self.run_command(f"dev fault --cluster {self.cluster_file} --node {name} {fault}")

    def list_processes(self, role: str) -> list[Json]:
        """Returns the cluster file's entries for `role`, which may also be `store-witness`."""
        return [process for process in self.processes if get_role(process) == role]

    def list_link_ports(self, role: str) -> list[int]:
        """Returns the port on which each process of `role` accepts links."""
        paths = (Path(entry["data_dir"], "config.toml") for entry in self.list_processes(role))
        return [int(tomllib.loads(path.read_text())["listen"].rsplit(":")[-1]) for path in paths]

    def select_coordinator(self, index: int) -> Cluster:
        """Returns a view of this cluster whose clients use only the coordinator `index`."""
        contents = json.loads(self.cluster_file.read_text())
        contents["coordinators"] = [contents["coordinators"][index]]
        path = self.cluster_file.with_name(f"coordinator-{index}.json")
        path.write_text(json.dumps(contents))
        return Cluster(path)

    def stop_process(self, process: Json, signal_number: int) -> None:
        """Sends `signal_number` to `process` and waits until it has exited."""
        descriptor = os.pidfd_open(process["pid"])
        signal.pidfd_send_signal(descriptor, signal_number)
        select.select([descriptor], [], [])
        os.close(descriptor)

    def spawn_process(self, process: Json) -> None:
        """Starts a stopped `process`, in the group `group_id` if its entry has one."""
        with (Path(process["data_dir"]) / "process.log").open("ab") as log:
            group = process.get("group_id")
            self.extra_processes.append(
                subprocess.Popen(process["command"], stdout=log, stderr=log, group=group)
            )
        process["pid"] = self.extra_processes[-1].pid

    def start_process(self, process: Json) -> None:
        """Starts a stopped `process` and waits until it is ready."""
        self.spawn_process(process)
        wait_until_ready(process)

    def save_process_ids(self) -> None:
        """Updates the cluster file, from whose process IDs `nestsig bench` reads the CPU time."""
        contents = {**json.loads(self.cluster_file.read_text()), "processes": self.processes}
        self.cluster_file.write_text(json.dumps(contents))


def wait_until_ready(process: Json, timeout_s: float = READY_TIMEOUT_S) -> None:
    """Returns once `/ready` of `process` succeeds."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            fetch_page(process, "ready")
            return
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.02)


def get_role(process: Json) -> str:
    """Returns the role of `process`, and tells the store's witnesses from the signers'."""
    return "store-witness" if process["name"].startswith("store-witness-") else str(process["role"])


def fetch_page(process: Json, path: str) -> str:
    """Returns the page `path` of the metrics listener of `process`."""
    url = process["metrics_url"].removesuffix("metrics") + path
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
        return str(response.read(), "utf-8")


@contextmanager
def start_cluster(topology: str, options: str = "") -> Iterator[Cluster]:
    """Runs `nestsig dev up OPTIONS` on the TOML text `topology` in a temporary directory."""
    with tempfile.TemporaryDirectory() as directory:
        topology_file, data_directory = Path(directory, "topology.toml"), Path(directory, "data")
        topology_file.write_text(topology)
        command = [NESTSIG, "dev", "up", f"--topology={topology_file}", *options.split()]
        supervisor = subprocess.Popen(
            [*command, *DEV_UP_OPTIONS, f"--data-dir={data_directory}"], stdout=subprocess.DEVNULL
        )
        cluster = None
        try:
            while not (data_directory / "cluster.json").exists():
                if supervisor.poll() is not None:
                    raise subprocess.CalledProcessError(supervisor.returncode, command)
                time.sleep(0.05)
            cluster = Cluster(data_directory / "cluster.json")
            yield cluster
        finally:
            children = [supervisor, *(cluster.extra_processes if cluster else [])]
            for child in children:
                child.terminate()
            for child in children:
                child.wait()
