"""Observes and controls the processes that cluster.json lists."""

import asyncio
import contextlib
import os
import re
import select
import signal
import time
import urllib.request
from pathlib import Path

from support.assertions import require
from support.concurrency import wait_until
from support.config import get_config_path, replace_text


def get_process(cluster, name, replica=0):
    return next(
        p for p in cluster.info["processes"] if (p["name"], p["replica"]) == (name, replica)
    )


def is_store_witness(process):
    return process["name"].startswith("store-witness-")


def is_running(process):
    """Clear the `pid` of a process that has ended, so that the harness does not signal a reused
    ID.
    """
    try:
        if process["data_dir"] in Path(f"/proc/{process['pid']}/cmdline").read_text():
            return True
    except OSError:
        pass
    process["pid"] = None
    return False


def is_ready(process):
    try:
        return (
            urllib.request.urlopen(
                process["metrics_url"].replace("/metrics", "/ready"), timeout=1
            ).status
            == 200
        )
    except OSError:
        return False


def read_metric(process, pattern):
    """Return the sum of the samples whose name and labels match the regular expression
    `pattern`.
    """
    text = urllib.request.urlopen(process["metrics_url"], timeout=10).read().decode()
    return sum(
        float(line.rsplit(" ", 1)[1]) for line in text.splitlines() if re.match(pattern, line)
    )


def wait_for_store_check(coordinator):
    """Wait until `coordinator` is ready or has refused its store."""

    def is_store_checked():
        with contextlib.suppress(OSError):
            return is_ready(coordinator) or read_metric(coordinator, "nestsig_store_refused")

    require(wait_until(is_store_checked, 15), "the store is neither accepted nor refused")


def read_log_tail(process, line_count=5):
    return "\n".join(
        (Path(process["data_dir"]) / "process.log").read_text().splitlines()[-line_count:]
    )


def find_leader_index(members):
    for index, member in enumerate(members):
        with contextlib.suppress(OSError):
            if member["pid"] and read_metric(member, "nestsig_raft_is_leader"):
                return index
    return None


def wait_for_leader(members):
    """Return the leader's index, once all `members` are ready."""
    leader_index = None

    def has_leader():
        nonlocal leader_index
        leader_index = find_leader_index(members) if all(map(is_ready, members)) else None
        return leader_index is not None

    require(wait_until(has_leader, 20), "the members have no leader, or one is not ready")
    return leader_index


def wait_for_link(parent, address):
    pattern = rf'nestsig_child_connected.*address="{re.escape(address)}"'
    is_open = wait_until(lambda: read_metric(parent, pattern), 15)
    require(is_open, f"{parent['name']} has no open link to {address}")


def stop_process(process, signal_number=signal.SIGTERM):
    """Return once every thread has exited, so that the ports and file locks are free."""
    pidfd, poller = os.pidfd_open(process["pid"]), select.poll()
    poller.register(pidfd, select.POLLIN)
    os.kill(process["pid"], signal_number)
    has_exited = poller.poll(15_000)
    os.close(pidfd)
    require(has_exited, f"{process['name']} did not stop")
    process["pid"] = None
    time.sleep(0.1)


def suspend_process(process):
    """Send SIGSTOP, and return once every thread has stopped."""
    os.kill(process["pid"], signal.SIGSTOP)

    def is_suspended():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            paths = Path(f"/proc/{process['pid']}/task").glob("*/status")
            return all("State:\tT" in path.read_text() for path in paths)

    require(wait_until(is_suspended, 15, interval_s=0.001), f"{process['name']} did not pause")


async def pause_process(process, delay_s, duration_s):
    await asyncio.sleep(delay_s)
    os.kill(process["pid"], signal.SIGSTOP)
    await asyncio.sleep(duration_s)
    os.kill(process["pid"], signal.SIGCONT)


def restart_with_log(cluster, process, prefix=()):
    with open(Path(process["data_dir"]) / "process.log", "a") as log:
        child = cluster.spawn([*prefix, *process["command"]], log, log)
    process["pid"] = child.pid
    return child


def restart_with(cluster, process, stderr, prefix=(), environment=None):
    if is_running(process):
        cluster.kill_process(process)
    child = cluster.spawn(
        [*prefix, *process["command"]], stderr=stderr, env=os.environ | (environment or {})
    )
    process["pid"] = child.pid
    return child


def restart_and_wait(cluster, process):
    cluster.kill_process(process)
    cluster.restart_process(process)
    require(
        wait_until(lambda: is_ready(process), 15),
        f"{process['name']} is not ready after its restart",
    )


def reload_process(process):
    """Send SIGHUP, wait for the reload, and return whether the node accepted its whole
    configuration.
    """
    reload_count = read_metric(process, "nestsig_config_reloads_total")
    os.kill(process["pid"], signal.SIGHUP)
    require(
        wait_until(lambda: read_metric(process, "nestsig_config_reloads_total") > reload_count, 10),
        "the reload did not finish",
    )
    return read_metric(process, "nestsig_config_reload_failed") == 0


def reload_config(process, text):
    """Reload `process` with the configuration `text`, and return whether it accepted all of it."""
    get_config_path(process).write_text(text)
    return reload_process(process)


def set_policy(signer, policy_text):
    replace_text(get_config_path(signer), 'kind = "allow-all"', policy_text)
    require(reload_process(signer), "the policy is invalid\n" + read_log_tail(signer))


def set_rate_limit(cluster, signer_name, signatures_per_second):
    for signer in cluster.find_processes("signer", signer_name):
        path = get_config_path(signer)
        policy = f'kind = "rules"\nmax_signatures_per_second = {signatures_per_second}'
        path.write_text(
            re.sub(
                r'kind = "allow-all"|kind = "rules"\nmax_signatures_per_second = \d+',
                policy,
                path.read_text(),
            )
        )
        require(reload_process(signer), "the policy is invalid\n" + read_log_tail(signer))
    time.sleep(1.5)
