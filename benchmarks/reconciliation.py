"""The cost of making, querying, listing and releasing 120,000 reservations."""

from __future__ import annotations

import json
import os
import re
import signal
import ssl
import time
import urllib.request
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from cluster import Cluster, Json, fetch_page, start_cluster
from measurement import LARGE, REPLICATED, SETTINGS, measure_load, print_seconds
from tail import delay_leaves

RESERVATION_COUNT = 120_000
BATCH_SIZE = 500
OPTIONS = f"--allow-counterparty {REPLICATED}"
ROLES = ("coordinator", "group", "signer")
# A parent closes the link to a paused process after 3 s.
LINK_TIMEOUT_S = 5


def send_batches(cluster: Cluster, call: str, items: list[Json]) -> list[Json]:
    """Repeats each of `items` at the batch endpoint of `call`, and returns the results in order."""
    contents = json.loads(cluster.cluster_file.read_text())
    tls = ssl.create_default_context(cafile=contents["client_tls"]["ca"])
    tls.load_cert_chain(contents["client_tls"]["certificate"], contents["client_tls"]["key"])
    url = f"{contents['coordinators'][0]['http_url']}/v1/nonce-batches/{call}"
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)

    def send_batch(offset: int) -> list[Json]:
        batch = items[offset : offset + BATCH_SIZE]
        results: dict[int, Json] = {}
        indexes = list(range(len(batch)))
        for _ in range(10):
            body = json.dumps({"nonces": [batch[index] for index in indexes]}).encode()
            with urllib.request.build_opener(*handlers).open(url, body) as response:
                results.update(zip(indexes, json.load(response)["results"], strict=True))
            indexes = [index for index in indexes if "error" in results[index]]
            if not indexes:
                return list(results.values())
        raise RuntimeError(f"{len(indexes)} calls of {call} keep failing: {results[indexes[0]]}")

    with ThreadPoolExecutor(4) as executor:
        batches = executor.map(send_batch, range(0, len(items), BATCH_SIZE))
        return [result for results in batches for result in results]


def read_metric(process: Json, pattern: str) -> float:
    """Returns the sum of the samples whose name and labels start with `pattern`."""
    return sum(map(float, re.findall(rf"(?m)^{pattern}.* (\S+)$", fetch_page(process, "metrics"))))


def read_usage(cluster: Cluster, role: str) -> tuple[float, float]:
    """Returns the CPU seconds of all processes of `role`, and the resident MB of the largest."""
    paths = [Path(f"/proc/{process['pid']}/stat") for process in cluster.list_processes(role)]
    rows = [path.read_text().rpartition(")")[2].split() for path in paths]
    cpu_s = sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")
    return cpu_s, max(int(row[21]) for row in rows) * os.sysconf("SC_PAGE_SIZE") / 1e6


def measure_period(label: str, cluster: Cluster, is_done: Callable[[], bool]) -> None:
    """Prints the time until `is_done` holds, and each role's CPU time and memory."""
    started_at, initial = time.monotonic(), [read_usage(cluster, role)[0] for role in ROLES]
    while not is_done():
        time.sleep(0.1)
    usages = zip(ROLES, initial, (read_usage(cluster, role) for role in ROLES), strict=True)
    costs = [f"{role}={cpu_s - start_s:.2f}s,{mb:.0f}MB" for role, start_s, (cpu_s, mb) in usages]
    print(f"{label}: {time.monotonic() - started_at:.1f} s", *costs, flush=True)


def reserve_nonces(cluster: Cluster) -> list[Json]:
    """Reserves the nonces, and returns the item that names each in a batch."""
    nonces: list[Json] = [{"nonce_id": str(uuid.uuid4())} for _ in range(RESERVATION_COUNT)]
    send_batches(cluster, "reserve", [{**item, "tree": "large", "channel": 1} for item in nonces])
    return nonces


def count_reservations(process: Json) -> float:
    """Returns the number of reservations that `process` holds."""
    return read_metric(process, r'nestsig_issued_nonces\{.*kind="reserved"')


def count_passes(cluster: Cluster) -> list[float]:
    """Returns the number of passes that each coordinator has completed."""
    coordinators = cluster.list_processes("coordinator")
    return [read_metric(process, "nestsig_reconciliation_passes") for process in coordinators]


def wait_for_sessions(cluster: Cluster) -> None:
    """Waits until the first coordinator has signed a further session."""
    count_sessions = partial(
        read_metric, cluster.list_processes("coordinator")[0], "nestsig_sessions_total"
    )
    initial_count = count_sessions()
    while count_sessions() == initial_count:
        time.sleep(0.05)


def restart_standby(cluster: Cluster) -> None:
    """Restarts the signer with the fewest reservations, which starts a pass on each coordinator."""
    standby = min(cluster.list_processes("signer"), key=count_reservations)
    cluster.stop_process(standby, signal.SIGTERM)
    cluster.start_process(standby)


def run_reconciliation() -> None:
    """Passes over 120,000 reservations, before and after their release during an outage."""
    with start_cluster(LARGE, OPTIONS) as cluster:
        measure_period("empty", cluster, lambda: True)
        nonces = reserve_nonces(cluster)
        idle_until = time.monotonic() + LINK_TIMEOUT_S
        measure_period("idle", cluster, lambda: time.monotonic() > idle_until)
        initial_counts = count_passes(cluster)
        restart_standby(cluster)
        measure_period(
            "three passes",
            cluster,
            lambda: all(map(float.__gt__, count_passes(cluster), initial_counts)),
        )
        holder = max(cluster.list_processes("signer"), key=count_reservations)
        os.kill(holder["pid"], signal.SIGSTOP)
        try:
            time.sleep(LINK_TIMEOUT_S)
            send_batches(cluster, "release", nonces)
        finally:
            os.kill(holder["pid"], signal.SIGCONT)
        print("held after the outage:", count_reservations(holder), flush=True)
        measure_period("freed", cluster, lambda: count_reservations(holder) == 0)


def run_reconciliation_load() -> None:
    """Sessions at `--rate` beside 120,000 reservations, alternately without and with passes."""
    with start_cluster(LARGE, OPTIONS) as cluster:
        reserve_nonces(cluster)
        for _ in range(SETTINGS.repeat_count):
            for label, disturb in (("quiet", None), ("passes", partial(restart_standby, cluster))):
                initial_count = sum(count_passes(cluster))
                measure_load(label, cluster, SETTINGS.rate, disturb=disturb)
                print("  passes:", sum(count_passes(cluster)) - initial_count, flush=True)


def run_bulk_reservations() -> None:
    """Reserves, queries and releases 120,000 nonces, each beside sessions at `--rate`."""
    nonces: list[Json] = [{"nonce_id": str(uuid.uuid4())} for _ in range(RESERVATION_COUNT)]
    reservations = [
        {**item, "tree": "large", "channel": channel} for channel, item in enumerate(nonces)
    ]

    def send_calls(call: str, items: list[Json]) -> None:
        wait_for_sessions(cluster)
        started_at = time.monotonic()
        send_batches(cluster, call, items)
        print(f"{call}: {time.monotonic() - started_at:.1f} s", flush=True)

    with start_cluster(LARGE, OPTIONS) as cluster, delay_leaves(cluster, "slow"):
        measure_load("quiet", cluster, SETTINGS.rate)
        for call, items in (("reserve", reservations), ("query", nonces), ("release", nonces)):
            disturb = partial(send_calls, call, items)
            print_seconds(measure_load(call, cluster, SETTINGS.rate, disturb=disturb))


SCENARIOS = (run_reconciliation, run_reconciliation_load, run_bulk_reservations)
