"""Expected: a signer encrypts no two TLS records under one nonce of a standard cipher suite.

The signer answers a ping after a snapshot of its machine, and is then restored with its clock,
process ID and connections. A record with a used sequence number fails the parent's authentication.
With `--control`, only the process is restored.
"""

import contextlib
import os
import signal
import ssl
import subprocess
import sys
from pathlib import Path

from access.test_resumed_process_repeats_record_nonces import PING, open_parent_link
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.commands import compile_preload
from support.concurrency import wait_until
from support.processes import get_process, restart_with


@known_issue
def test_restored_machine_repeats_record_nonces() -> None:
    with create_two_signer_cluster() as cluster:
        signer, pid_path = get_process(cluster, "a"), Path(cluster.directory.name) / "snapshot.pid"
        library = compile_preload("memory_snapshot" if IS_CONTROL else "machine_snapshot")
        environment = {"LD_PRELOAD": str(library), "WORKLOAD_SNAPSHOT_PID": str(pid_path)}
        restart_with(cluster, signer, subprocess.DEVNULL, environment=environment)
        cluster.wait_until_signing("t")
        with open_parent_link(cluster, signer) as link:
            link.settimeout(10)
            link.sendall(PING)
            require(link.recv(4096), "the signer does not answer a ping")
            os.kill(signer["pid"], signal.SIGRTMIN + 1)
            require(
                wait_until(lambda: pid_path.exists() and pid_path.stat().st_size, 10),
                "no snapshot was taken",
            )
            # The second record is certain to follow the snapshot.
            for _ in range(2):
                link.sendall(PING)
                require(link.recv(4096), "the original does not answer a ping")
            cluster.kill_process(signer)
            signer["pid"] = int.from_bytes(pid_path.read_bytes(), sys.byteorder)
            os.kill(signer["pid"], signal.SIGRTMIN + 2)
            error_reason = None
            with contextlib.suppress(ConnectionError, TimeoutError):
                try:
                    while link.recv(4096):
                        pass
                except ssl.SSLError as error:
                    error_reason = error.reason
    check_promise(
        error_reason != "DECRYPTION_FAILED_OR_BAD_RECORD_MAC",
        "the restored signer sent a record with a sequence number that its original had used",
    )
