"""Expected: a signer starts after `certificate install` was interrupted at any step.

The command is killed when it renames the new key into place. With `--control`, it completes.
"""

import os
import signal
import subprocess
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, run_setup_command
from support.concurrency import wait_until
from support.processes import get_process, is_ready, read_log_tail, restart_with_log, stop_process

SOURCE = r"""
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
int rename(const char *source, const char *destination) {
    if (strstr(source, "tls.next.key")) raise(SIGKILL);
    return renameat(AT_FDCWD, source, AT_FDCWD, destination);
}
"""


@known_issue
def test_interrupted_install_leaves_mismatched_key():
    with create_two_signer_cluster() as cluster:
        signer, root = get_process(cluster, "a"), Path(cluster.directory.name)
        directory, library, certificate = Path(signer["data_dir"]), root / "kill.so", root / "a.crt"
        command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
        subprocess.run(command, input=SOURCE, text=True, check=True)
        run_setup_command("certificate", "request", "--dir", directory, "--new-key")
        options = ["--name", "a", "--request", directory / "tls.csr", "--output", certificate]
        run_setup_command("ca", "issue", "--dir", root / "data/ca", *options)
        status = subprocess.call(
            [BINARY, "certificate", "install", "--dir", directory, "--certificate", certificate],
            env=os.environ | ({} if IS_CONTROL else {"LD_PRELOAD": str(library)}),
        )
        require(status == (0 if IS_CONTROL else -signal.SIGKILL), f"the exit status is {status}")
        stop_process(signer)
        restart_with_log(cluster, signer)
        has_started = wait_until(lambda: is_ready(signer), 8)
        check_promise(has_started, f"the signer does not start: {read_log_tail(signer, 1)}")
