"""A coordinator that reaches RLIMIT_NPROC while it starts must exit with status 1 and name the
cause, or run. It must not abort.

Trigger: it starts under each thread limit from 2 to 24. The control uses a limit of 1,024.
"""

import os
import subprocess
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import is_ready, restart_with_log

USER_ID = 50000 + os.getpid() % 10000


def test_store_open_aborts_at_thread_limit():
    with create_two_signer_cluster() as cluster:
        [coordinator] = cluster.find_processes("coordinator")
        cluster.kill_process(coordinator)
        subprocess.run(["chown", "-R", f"{USER_ID}:{USER_ID}", coordinator["data_dir"]], check=True)
        for directory in Path(coordinator["data_dir"]).parents[:3]:
            directory.chmod(0o755)
        abort_limits, has_started = [], False
        for limit in [1024] if IS_CONTROL else [*range(2, 25), 1024]:
            prefix = [
                "setpriv",
                f"--reuid={USER_ID}",
                f"--regid={USER_ID}",
                "--clear-groups",
                "prlimit",
                f"--nproc={limit}",
            ]
            child = restart_with_log(cluster, coordinator, prefix)
            wait_until(lambda child=child: child.poll() is not None or is_ready(coordinator), 5)
            has_started |= child.poll() is None
            if (child.poll() or 0) < 0:
                abort_limits.append(limit)
            child.kill()
            child.wait()
            coordinator["pid"] = None
    require(has_started, "the coordinator never started")
    check_promise(not abort_limits, f"the coordinator aborted at the thread limits {abort_limits}")
