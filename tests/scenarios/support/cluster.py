"""Development clusters and their topologies."""

import contextlib
import http.client
import json
import os
import signal
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path
from urllib.parse import urlencode

from support import musig
from support.api import is_signed, open_connection, send_call
from support.assertions import require
from support.commands import BINARY, run_setup_command
from support.concurrency import wait_until
from support.identities import load_tls_context
from support.processes import is_running, is_store_witness, stop_process


class Cluster:
    """A `nestsig dev up` cluster."""

    def __init__(self, topology_path, *options):
        self.topology = tomllib.loads(Path(topology_path).read_text())
        self.directory = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        self.cluster_file = Path(self.directory.name) / "data/cluster.json"
        self.command = [
            BINARY,
            "dev",
            "up",
            "--topology",
            topology_path,
            "--data-dir",
            self.cluster_file.parent,
            *map(str, options),
        ]
        self.children, self.info = [], {"processes": []}

    def __enter__(self):
        supervisor = self.spawn(self.command)
        # `dev up` has its own timeout of 120 s.
        wait_until(lambda: self.cluster_file.exists() or supervisor.poll() is not None, 125)
        require(
            self.cluster_file.exists(),
            f"dev up wrote no cluster.json (exit status {supervisor.returncode})",
        )
        time.sleep(0.1)
        self.info = json.loads(self.cluster_file.read_text())
        self.tls = load_tls_context(Path(self.info["client_tls"]["key"]).parent)
        return self

    def __exit__(self, *_):
        for process in filter(is_running, self.info["processes"]):
            with contextlib.suppress(ProcessLookupError):
                os.kill(process["pid"], signal.SIGKILL)
        for child in self.children:
            if child.returncode is None:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(child.pid, signal.SIGKILL)
            child.wait()
        self.directory.cleanup()

    def spawn(self, command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, **options):
        """Start a process that ends with the cluster."""
        self.children.append(
            subprocess.Popen(
                command, stdout=stdout, stderr=stderr, start_new_session=True, **options
            )
        )
        return self.children[-1]

    def find_processes(self, role, name=None):
        """Without `name`, omit the store's witnesses, which `find_store_witnesses` returns."""
        processes = [process for process in self.info["processes"] if process["role"] == role]
        if name is None:
            return [process for process in processes if not is_store_witness(process)]
        return [process for process in processes if process["name"] == name]

    def kill_process(self, process):
        stop_process(process, signal.SIGKILL)
        time.sleep(0.1)

    def restart_process(self, process):
        process["pid"] = self.spawn(process["command"]).pid

    def inject_fault(self, node, *arguments):
        run_setup_command(
            "dev", "fault", "--cluster", self.cluster_file, "--node", node, *arguments
        )

    def send_request(self, method, path, body=None, coordinator=0, tls=None):
        try:
            with contextlib.closing(open_connection(self, coordinator, tls, 5)) as connection:
                return send_call(connection, method, path, body)
        except (OSError, http.client.HTTPException) as error:
            return {"error": {"code": "transport", "message": str(error)}}

    def get_key(self, tree, **query):
        return self.send_request("GET", f"/v1/trees/{tree}/key?{urlencode(query)}").get(
            "public_key"
        )

    def sign(self, session_id, tree, message, coordinator=0, **fields):
        body = {"tree": tree, "message": message.hex(), **fields}
        return self.send_request("PUT", f"/v1/sessions/{session_id}", body, coordinator)

    def wait_until_signing(self, tree, timeout_s=10, id_prefix=""):
        require(
            wait_until(lambda: is_signed(self, tree, id_prefix=id_prefix), timeout_s),
            f"tree {tree} did not sign within {timeout_s} s",
        )

    def compute_node_key(self, name):
        if children := self.topology["trees"].get(name) or self.topology["groups"].get(name):
            return musig.aggregate_keys([self.compute_node_key(child) for child in children])
        return bytes.fromhex(self.info["signer_keys"][name])

    def compute_public_key(self, tree, channel=None, merkle_root=None):
        """Return the x-only key, derived from the signers' keys without asking the service."""
        key = self.compute_node_key(tree)
        if channel is not None:
            key = musig.derive_channel_key(key, channel)
        return (key if merkle_root is None else musig.derive_taproot_key(key, merkle_root))[1:]


def write_topology(signers, groups, trees):
    lines = [f"signers = {json.dumps(signers)}"]
    for table, entries in (("groups", groups), ("trees", trees)):
        lines += [
            f"[{table}]",
            *(f"{name} = {json.dumps(children)}" for name, children in entries.items()),
        ]
    path = Path(tempfile.mkdtemp()) / "topology.toml"
    path.write_text("\n".join(lines) + "\n")
    return path


def write_small_topology():
    return write_topology(
        list("abcde"), {"inner": ["d", "e"], "outer": ["c", "inner"]}, {"t": ["a", "b", "outer"]}
    )


def create_two_signer_cluster(*options):
    return Cluster(write_topology(["a", "b"], {}, {"t": ["a", "b"]}), *options)
