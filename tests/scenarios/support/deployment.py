"""Runs the manual's command blocks, with one directory and loopback address per owner."""

import contextlib
import os
import secrets
import signal
import socket
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

from support.assertions import require
from support.commands import BINARY, REPOSITORY
from support.identities import load_tls_context
from support.processes import read_metric


def read_blocks(page, heading):
    """Return (owners, script) for each block in the section `heading` of docs/`page`.md."""
    [section] = [
        section
        for section in (REPOSITORY / f"docs/{page}.md").read_text().split("\n## ")
        if section.startswith(heading)
    ]
    blocks = (
        block.removeprefix("sh\n# Owners: ").split("\n", 1)
        for block in section.split("```")
        if block.startswith("sh\n# Owners: ")
    )
    return [(owners.split(), script) for owners, script in blocks]


def is_accepted(context, address):
    """With TLS 1.3, a server refuses a certificate only after the client's handshake."""
    with socket.create_connection(address.split(":"), timeout=1) as connection:
        try:
            with context.wrap_socket(connection) as stream:
                return bool(stream.recv(1))
        except OSError as error:
            return isinstance(error, TimeoutError)


class Deployment:
    def __enter__(self):
        self.directory = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        self.root, self.shells, self.hosts = Path(self.directory.name), [], {}
        self.network = f"127.{secrets.randbelow(200) + 20}.{secrets.randbelow(256)}"
        for name in ("public", "bin"):
            (self.root / name).mkdir()
        (self.root / "bin/nestsig").symlink_to(BINARY)
        return self

    def __exit__(self, *_):
        # Each shell leads a process group. It is not reaped before this point, so its ID cannot
        # have been reused.
        for shell in self.shells:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
            shell.wait()
        time.sleep(0.2)
        self.directory.cleanup()

    def get_host(self, owner):
        return self.hosts.setdefault(owner, f"{self.network}.{len(self.hosts) + 1}")

    def run_script(self, owner, script, shell_options="-e"):
        """Return the exit status and the output of `script`."""
        (self.root / owner).mkdir(exist_ok=True)
        host = self.get_host(owner)
        environment = {
            **os.environ,
            "OWNER": owner,
            "HOST": host,
            "no_proxy": host,
            "NESTSIG_TEST_CLUSTER": "true",
            "PATH": f"{self.root / 'bin'}:{os.environ['PATH']}",
        }
        with tempfile.TemporaryFile("w+") as output:
            self.shells.append(
                subprocess.Popen(
                    ["bash", *shell_options.split(), "-c", script],
                    cwd=self.root / owner,
                    env=environment,
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                    start_new_session=True,
                )
            )
            status = os.waitid(os.P_PID, self.shells[-1].pid, os.WEXITED | os.WNOWAIT).si_status
            output.seek(0)
            return status, output.read().strip()

    def run_section(self, page, heading):
        for owners, script in read_blocks(page, heading):
            for owner in owners:
                status, output = self.run_script(owner, script)
                require(
                    status == 0,
                    f"a block of {heading!r} exited with {status} for {owner}: {output[-400:]!r}",
                )

    def sign_message(self, *options, tree="custody"):
        return self.run_script(
            "operator",
            f"nestsig sign --cluster client/cluster.json --tree {tree} --message 00 "
            f"{' '.join(options)}",
        )

    def list_accepting_peers(self, directory):
        """Return the addresses of the coordinator's children and store witnesses that keep a
        connection open for the TLS key in the operator's `directory`.
        """
        config = tomllib.loads((self.root / "operator/coordinator/config.toml").read_text())
        addresses = [address for child in config["children"] for address in child["addresses"]]
        addresses += [witness["address"] for witness in config["store"]["witnesses"]]

        def list_addresses(name):
            context = load_tls_context(self.root / "operator" / name)
            context.check_hostname = False
            return [address for address in addresses if is_accepted(context, address)]

        require(list_addresses("coordinator") == addresses, "a peer refuses the current key")
        return list_addresses(directory)

    def get_process(self, owner, metrics_port):
        return {"metrics_url": f"http://{self.get_host(owner)}:{metrics_port}/metrics"}

    def read_metric(self, owner, port, pattern):
        return read_metric(self.get_process(owner, port), pattern)
