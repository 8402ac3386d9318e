"""Expected: a signer starts after `certificate install` was interrupted at any step.

The command is killed before each of its syncs and before it renames the new key into place, and
is then repeated. With `--control`, it completes.
"""

import itertools
import os
import signal
import subprocess
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import BINARY, run_setup_command
from support.concurrency import wait_until
from support.processes import get_process, is_ready, read_log_tail, restart_with_log, stop_process

SOURCE = r"""
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
static void count_step(void) {
    static int step_count;
    if (step_count++ == atoi(getenv("FATAL_STEP"))) raise(SIGKILL);
}
int fsync(int descriptor) {
    count_step();
    return 0;
}
int rename(const char *source, const char *destination) {
    count_step();
    return renameat(AT_FDCWD, source, AT_FDCWD, destination);
}
"""


def test_interrupted_install_leaves_mismatched_key():
    with create_two_signer_cluster() as cluster:
        signer, root = get_process(cluster, "a"), Path(cluster.directory.name)
        directory, library, certificate = Path(signer["data_dir"]), root / "kill.so", root / "a.crt"
        command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
        subprocess.run(command, input=SOURCE, text=True, check=True)
        request = ["certificate", "request", "--dir", directory]
        issue = ["ca", "issue", "--dir", root / "data/ca", "--name", "a", "--output", certificate]
        install = ["certificate", "install", "--dir", directory, "--certificate", certificate]
        for step in itertools.count():
            run_setup_command(*request, "--new-key")
            certificate.unlink(missing_ok=True)
            run_setup_command(*issue, "--request", directory / "tls.csr")
            fault = {} if IS_CONTROL else {"LD_PRELOAD": str(library), "FATAL_STEP": str(step)}
            status = subprocess.call([BINARY, *install], env=os.environ | fault)
            require(status in (0, -signal.SIGKILL), f"the exit status is {status}")
            stop_process(signer)
            restart_with_log(cluster, signer)
            has_started = wait_until(lambda: is_ready(signer), 8)
            check_promise(has_started, f"no start after step {step}: {read_log_tail(signer, 1)}")
            run_setup_command(*install)
            key_count = (directory / "tls.key").read_text().count("BEGIN")
            check_promise(key_count == 1, f"{key_count} keys remain after step {step}")
            copies = [path.name for path in directory.glob(".*") if "KEY-" in path.read_text()]
            check_promise(not copies, f"{copies} have private keys after step {step}")
            if status == 0:
                break
        require(IS_CONTROL or step >= 4, f"the command has only {step} steps")
