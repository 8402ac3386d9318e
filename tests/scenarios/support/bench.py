"""Load from `nestsig bench`."""

import collections
import json
import secrets
from pathlib import Path

from support.assertions import require
from support.commands import BINARY


def start_bench(cluster, tree, rate, duration_s, *options, cluster_file=None, **spawn_options):
    history_path = Path(cluster.directory.name) / f"{secrets.token_hex(4)}.jsonl"
    command = [
        BINARY,
        "bench",
        "--cluster",
        cluster_file or cluster.cluster_file,
        "--tree",
        tree,
        "--rate",
        rate,
        "--duration-s",
        duration_s,
        "--peer-signers",
        0,
        "--history",
        history_path,
        "--json",
        *options,
    ]
    return cluster.spawn(list(map(str, command)), **spawn_options), history_path


def finish_bench(bench):
    process, history_path = bench
    process.wait()
    return [json.loads(line) for line in history_path.read_text().splitlines()]


def sign_at_least(cluster, min_count, rate, duration_s):
    """Repeat a run on the tree `t` until `min_count` sessions are signed. Return their entries."""
    entries = []
    while len(entries) < min_count:
        history = finish_bench(start_bench(cluster, "t", rate, duration_s))
        signed_entries = [entry for entry in history if entry.get("signature")]
        require(signed_entries, f"no session was signed: {count_outcomes(history)}")
        entries += signed_entries
    return entries


def count_outcomes(history):
    return dict(collections.Counter(entry.get("error_code") or "signed" for entry in history))


def count_culprits(history):
    culprits = (
        culprit
        for entry in history
        if entry.get("error_code") in ("failed", "nonce_lost")
        for culprit in entry["culprits"]
    )
    return dict(
        collections.Counter(
            "/".join(culprit["path"]) + ":" + culprit["reason"] for culprit in culprits
        ).most_common(6)
    )
