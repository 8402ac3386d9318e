"""Fault: a coordinator with an embedded store is killed while it signs, and its disk is full when
it starts again. It then returns no recorded answer at all, because the last log record is not
covered by the watermark.

Expected: as storage.md states, lookups and repeats work on a full disk, also after a restart. Syncs
take 5 ms. With `--control` the load stops before the kill.
"""

import subprocess
import tempfile
import time
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise, require
from support.bench import start_bench
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.disk_faults import FaultyDisk


def test_crash_then_full_disk_blocks_lookups():
    volume = tempfile.TemporaryDirectory()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", volume.name], check=True)
    filler, failure = Path(volume.name) / "filler", None
    try:
        with create_two_signer_cluster("--store-dir", volume.name) as cluster:
            [coordinator] = cluster.find_processes("coordinator")
            signature = cluster.sign("commitment", "t", b"m").get("signature")
            require(signature, "no signature")
            disk = FaultyDisk(cluster, coordinator)
            disk.set_faults(sync_delay_ms=5)
            for round_index in range(4):
                filler.unlink(missing_ok=True)
                disk.stop_process()
                disk.start_process()
                cluster.wait_until_signing("t")
                bench, _ = start_bench(cluster, "t", 500, 2)
                if IS_CONTROL:
                    bench.wait()
                    time.sleep(0.5)
                else:
                    time.sleep(1.5)
                disk.stop_process()
                bench.kill()
                subprocess.run(
                    ["dd", "if=/dev/zero", f"of={filler}", "bs=64k"], capture_output=True
                )
                disk.start_process()
                time.sleep(2)
                if not wait_until(
                    lambda: (
                        cluster.send_request("GET", "/v1/sessions/commitment").get("signature")
                        == signature
                    ),
                    15,
                ):
                    failure = (
                        f"in round {round_index + 1}, 17 s after the restart, GetSession of "
                        "an old session answers "
                        f"{cluster.send_request('GET', '/v1/sessions/commitment')}"
                    )
                    break
    finally:
        subprocess.run(["umount", "--lazy", volume.name])
    check_promise(not failure, failure)
    print("the recorded signature is returned on a full disk after each of 4 kills")
