"""Edits, restarts and restores the replicas of a signer."""

import contextlib
import re
import secrets
import time
import tomllib
from pathlib import Path

from support.api import count_answers
from support.assertions import IS_CONTROL, require
from support.channels import count_reserved_nonces
from support.commands import run_command, run_setup_command
from support.concurrency import wait_until
from support.config import get_config_path, get_listen_address
from support.processes import (
    is_ready,
    read_metric,
    reload_process,
    restart_with_log,
    stop_process,
)
from support.tables import run_cordon, wait_for_members, wait_until_ready
from support.tcp_proxy import find_free_port


def read_witnesses(replica):
    return tomllib.loads(get_config_path(replica).read_text())["witnesses"]


def write_witnesses(replica, witnesses):
    """Replace the `[[witnesses]]` entries in the configuration of `replica`."""
    path = get_config_path(replica)
    text = re.sub(r'\[\[witnesses\]\]\n(\w+ = ".*"\n)+\n?', "", path.read_text())
    for witness in witnesses:
        text += "\n[[witnesses]]\n" + "".join(f'{k} = "{v}"\n' for k, v in witness.items())
    path.write_text(text)


def set_replication(replicas):
    """List the first witness of each of `replicas` in all of their files, and check those."""
    entries = [
        f"{read_witnesses(replica)[0]['name']}={get_listen_address(replica)}"
        for replica in replicas
    ]
    for replica in replicas:
        run_setup_command(
            "config", "set-replication", "--dir", replica["data_dir"], "--replica", *entries
        )
    status, output = run_command("config", "check", *map(get_config_path, replicas))
    require(status == 0, f"config check failed: {output}")


def reload_in_turn(replicas):
    for replica in replicas:
        require(reload_process(replica), f"replica {replica['replica']} refused its reload")
        wait_until_ready(replicas)
        wait_for_members(replicas)


def restart_in_turn(cluster, replicas):
    """Follow docs/operations.md: cordon, restart, wait for `/ready`, uncordon."""
    for replica in replicas:
        status, output = run_cordon(replica)
        require(status == 0, f"cordon failed: {output}")
        stop_process(replica)
        restart_with_log(cluster, replica)
        wait_until_ready(replicas)
        require(run_cordon(replica, command="uncordon")[0] == 0, "uncordon failed")


def list_reserved_counts(replicas):
    return [int(count_reserved_nonces(replica)) for replica in replicas]


def copy_witness_lists(cluster, source_name, target_name):
    """Give each replica of `target_name` the witnesses of the same replica of `source_name`."""
    sources, targets = (cluster.find_processes("signer", n) for n in (source_name, target_name))
    for source, target in zip(sources, targets, strict=True):
        stop_process(target)
        write_witnesses(target, read_witnesses(source))
    set_replication(targets)
    for target in targets:
        restart_with_log(cluster, target)
    wait_until_ready(targets)
    wait_for_members(targets)
    cluster.wait_until_signing("t")


def restart_on_older_disk(cluster, replica, change_settings):
    """Copy the directory of `replica`, call `change_settings`, and restart it on that copy."""
    directory = Path(replica["data_dir"])
    files = {path: path.read_bytes() for path in directory.iterdir() if path.is_file()}
    change_settings()
    witness_count = len(read_witnesses(replica))
    is_saved = wait_until(
        lambda: read_metric(replica, "nestsig_signer_witness_settings_saved") == witness_count, 10
    )
    require(is_saved, "the witnesses have not saved the new settings")
    cluster.kill_process(replica)
    for path, content in {} if IS_CONTROL else files.items():
        path.write_bytes(content)
    restart_with_log(cluster, replica)

    def has_expected_state():
        with contextlib.suppress(OSError):
            is_stopped = read_metric(replica, "nestsig_signer_frozen")
            return is_ready(replica) if IS_CONTROL else is_stopped

    require(wait_until(has_expected_state, 15), "the replica is neither stopped nor ready")


def sign_for(cluster, duration_s):
    """Return the answers of ordinary sessions at about 50 per second."""
    answers, deadline = [], time.monotonic() + duration_s
    while time.monotonic() < deadline:
        answers.append(cluster.sign(secrets.token_hex(16), "t", b"m"))
        time.sleep(0.02)
    return count_answers(answers)


def restore_copy(cluster, replica):
    """Return the configuration of a restored backup of `replica`."""
    root = Path(cluster.directory.name)
    directory, passphrase_path = root / f"copy-{replica['replica']}", root / "passphrase"
    passphrase_path.write_text("passphrase\n")
    passphrase_path.chmod(0o600)
    options = "--file", f"{directory}.backup", "--backup-passphrase-file", passphrase_path
    run_setup_command("backup", "create", "--dir", replica["data_dir"], *options)
    run_setup_command(
        *("backup", "restore", "--dir", directory, *options),
        *("--identity-file", root / "identity.key", "--listen", f"127.0.0.1:{find_free_port()}"),
        *("--metrics-listen", f"127.0.0.1:{find_free_port()}"),
    )
    return directory / "config.toml"
