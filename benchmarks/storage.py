#!/usr/bin/env python3
"""Compares coordinators on an empty store, on large stores and with retention.

    benchmarks/storage.py fill DIR --records 100000000
    benchmarks/storage.py load DIR --minutes 20

`load` runs four clusters at once, so they share the machine's noise and its disk.
"""

from __future__ import annotations

import argparse
import contextlib
import os
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from cluster import NESTSIG, ROOT, Cluster, Json, fetch_page, start_cluster
from measurement import PEAK_RATE, format_latency

STORE_BENCHMARK = Path(NESTSIG).parent / "examples/store_benchmark"
ID_OPTIONS = {"random": "--random-ids", "ordered": ""}
CACHE_MIB = 16
SAMPLE_COUNT = 10
RETENTION_SETTINGS = "retention_s = 120\nerasure_purge_delay_s = 30"


def fill_store(directory: Path, record_count: int) -> None:
    """Creates the store `directory`, whose name selects the kind of ID."""
    for arguments in ("create", f"fill-sessions {record_count} {ID_OPTIONS[directory.name]}"):
        command = [str(STORE_BENCHMARK), "--cache-mib=4096", f"--directory={directory}"]
        subprocess.run([*command, *arguments.split()], check=True)


def evict_table_files(directory: Path) -> None:
    """Drops the table files from the page cache, as if the store were far larger than memory."""
    for path in directory.glob("*.sst"):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_sizes_mib(coordinator: Json) -> tuple[int, int]:
    """Returns the coordinator's resident memory and the size of its store."""
    status = Path(f"/proc/{coordinator['pid']}/status").read_text()
    [resident_kib] = re.findall(r"VmRSS:\s+(\d+)", status)
    [size] = re.findall(
        r"(?m)^nestsig_store_size_bytes.* (\S+)$", fetch_page(coordinator, "metrics")
    )
    return int(resident_kib) >> 10, int(float(size)) >> 20


def move_checkpoint_files(cluster: Cluster, directory: Path) -> None:
    """Gives the store `directory` the same witnesses in every run, whose states it holds."""
    for witness in cluster.list_processes("store-witness"):
        cluster.stop_process(witness, signal.SIGTERM)
        config = Path(witness["data_dir"], "config.toml")
        setting = f'checkpoint_file = "{directory}/{witness["name"]}.checkpoints"'
        config.write_text(f"{setting}\n{config.read_text()}")
        cluster.start_process(witness)


def measure_store(directory: Path, settings: str, options: str, rate: int, duration_s: int) -> str:
    """Loads a cluster whose store is `directory`, and returns its figures."""
    with start_cluster((ROOT / "topologies/custody.toml").read_text()) as cluster:
        [coordinator] = cluster.list_processes("coordinator")
        cluster.stop_process(coordinator, signal.SIGTERM)
        config = Path(coordinator["data_dir"], "config.toml")
        settings = f'directory = "{directory}"\ncache_mib = {CACHE_MIB}\n{settings}'
        config.write_text(config.read_text().replace('directory = "store"', settings))
        if not directory.exists():
            subprocess.check_output([NESTSIG, "store", "init", f"--config={config}"])
        move_checkpoint_files(cluster, directory)
        cluster.start_process(coordinator)
        options += " --tree custody --peer-signers 0"
        cluster.run_bench(rate, 2, options)
        samples = []
        with ThreadPoolExecutor() as executor:
            future = executor.submit(cluster.run_bench, rate, duration_s, options)
            while wait([future], timeout=1).not_done:
                evict_table_files(directory)
                samples.append(measure_sizes_mib(coordinator))
        report = future.result()
    memory, disk = zip(*samples[:: -max(1, len(samples) // SAMPLE_COUNT)][::-1], strict=True)
    latencies = "/".join(format_latency(report[f"{name}_ms"]) for name in ("p50", "p99", "p999"))
    return (
        f"{directory.name}: missed={report['sent'] - report['signed'] + report['late']}"
        f" of {report['sent']} ms={latencies}\n  memory MiB {memory}\n  disk MiB {disk}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=["fill", "load"])
    parser.add_argument("directory", type=lambda text: Path(text).resolve())
    parser.add_argument("--records", type=int, default=100_000_000, help="in each large store")
    parser.add_argument("--minutes", type=float, default=20)
    parser.add_argument("--rate", type=int, default=PEAK_RATE, help="for each cluster")
    arguments = parser.parse_args()
    with ThreadPoolExecutor() as executor:
        if arguments.step == "fill":
            directories = [arguments.directory / name for name in ID_OPTIONS]
            list(executor.map(lambda path: fill_store(path, arguments.records), directories))
            return
        cases = [("empty", "", ""), ("retention", RETENTION_SETTINGS, "")]
        cases += [(name, "", options) for name, options in ID_OPTIONS.items()]
        load = (arguments.rate, int(arguments.minutes * 60))
        futures = [
            executor.submit(measure_store, arguments.directory / name, settings, options, *load)
            for name, settings, options in cases
        ]
        for future in futures:
            print(future.result(), flush=True)


if __name__ == "__main__":
    main()
