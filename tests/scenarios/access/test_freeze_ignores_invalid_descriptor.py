"""Fault: if descriptor.toml does not parse and any address is given as an argument, `freeze`
silently skips the descriptor's replicas and exits with status 0. Those replicas keep signing.

Expected (docs/policy.md, Stop a signer): `freeze` stops every address in descriptor.toml and in its
arguments, or fails. With `--control`, the descriptor is intact.
"""

import json
import re
import tomllib
from pathlib import Path

from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path
from support.processes import read_metric, stop_process


def test_freeze_ignores_invalid_descriptor():
    with create_two_signer_cluster("--signer-replicas", 3) as cluster:
        replicas = cluster.find_processes("signer", "a")
        addresses = [
            tomllib.loads(get_config_path(replica).read_text())["listen"] for replica in replicas
        ]
        descriptor_path = Path(replicas[0]["data_dir"]) / "descriptor.toml"
        # The owner adds the third replica by hand, as the runbook says for `SignerPartlyFrozen`,
        # and omits its port.
        listed = [*addresses[:2], addresses[2] if IS_CONTROL else addresses[2].split(":")[0]]
        descriptor_path.write_text(
            re.sub(
                r"(?s)addresses = \[.*?\]",
                f"addresses = {json.dumps(listed)}",
                descriptor_path.read_text(),
            )
        )
        status, output = run_command(
            "freeze", "--config", get_config_path(replicas[0]), addresses[2]
        )
        frozen_flags = [read_metric(replica, "nestsig_signer_frozen") == 1 for replica in replicas]
        for replica, is_frozen in zip(replicas, frozen_flags, strict=False):
            if is_frozen:
                stop_process(replica)
        answers = [cluster.sign(f"after-{index}", "t", b"x", timeout_ms=500) for index in range(10)]
    signature_count = sum("signature" in answer for answer in answers)
    check_promise(
        status != 0 or all(frozen_flags),
        f"freeze exited with 0 and printed {output!r}, but the replicas' frozen states are "
        f"{frozen_flags}, and with the frozen ones down {signature_count} of 10 later "
        "sessions were signed",
    )
