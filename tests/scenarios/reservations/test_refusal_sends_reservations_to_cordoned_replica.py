"""While one replica is cordoned, a refused reservation must not make other reservations fail.

The first replica of the signer `a` is cordoned, as in an upgrade. One reservation is refused by the
second, because `a` does not allow counterparties in the tree `u`. Reservations for the tree `t`
must still succeed on that second replica. With `--control`, the reservation for `u` is not sent.
"""

import json
import tomllib
from pathlib import Path

from support.api import count_answers
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import reserve_nonce
from support.cluster import Cluster, write_topology
from support.commands import run_command
from support.config import get_config_path
from support.processes import get_process, reload_process


def test_refusal_sends_reservations_to_cordoned_replica():
    topology = write_topology(["a", "b", "c"], {}, {"t": ["a", "b"], "u": ["a", "c"]})
    with Cluster(topology, "--allow-counterparty", "--signer-replicas", 2) as cluster:
        for signer in cluster.find_processes("signer", "a"):
            path = (
                Path(signer["data_dir"])
                / tomllib.loads(get_config_path(signer).read_text())["enrollments"]
            )
            enrollments = map(json.loads, path.read_text().splitlines())
            path.write_text(
                "".join(
                    json.dumps({**entry, "allow_counterparty": entry["tree"] == "t"}) + "\n"
                    for entry in enrollments
                )
            )
            require(reload_process(signer), "the enrollments were refused")
        status, output = run_command(
            "cordon", "--config", get_config_path(get_process(cluster, "a", 0))
        )
        require(status == 0, f"cordon failed: {output}")
        cluster.wait_until_signing("t")
        require(
            "public_nonce" in reserve_nonce(cluster, "before"),
            "no reservation with a cordoned replica",
        )
        if not IS_CONTROL:
            require(
                "error" in reserve_nonce(cluster, "refused", tree="u"),
                "the reservation for u succeeded",
            )
        counts = count_answers(reserve_nonce(cluster, f"n{index}") for index in range(4))
        check_promise(set(counts) == {"ok"}, f"4 consecutive reservations for t answer {counts}")
