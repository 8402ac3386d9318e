"""Fault: an invalid `*.toml` that no node reads makes `certificate revoke` change nothing.

Expected: the key is revoked in `config.toml`. With `--control` there is no other file.
"""

from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path

PIN = "11" * 32


def test_unrelated_toml_blocks_revocation():
    with create_two_signer_cluster() as cluster:
        config = get_config_path(cluster.find_processes("signer", "a")[0])
        if not IS_CONTROL:
            config.with_name("config.template.toml").write_text("listen = {{ address }}\n")
        status, output = run_command("certificate", "revoke", "--dir", config.parent, "--pin", PIN)
        check_promise(
            PIN in config.read_text(), f"config.toml lacks the key; exit status {status}: {output}"
        )
