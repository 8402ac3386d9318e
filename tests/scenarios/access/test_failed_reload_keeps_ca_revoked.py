"""Fault: after a failed reload with another `ca.crt`, a signer rejects every peer even when the
file has been restored.

Expected: it loads the restored files without a signal. With `--control` there is no SIGHUP.
"""

import shutil
import time
import tomllib
from pathlib import Path

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.commands import run_command
from support.config import get_config_path
from support.identities import create_identity
from support.processes import read_log_tail, reload_process


def test_failed_reload_keeps_ca_revoked():
    with create_two_signer_cluster() as cluster:
        [signer] = cluster.find_processes("signer", "a")
        directory, other_ca = Path(signer["data_dir"]), Path(cluster.directory.name) / "other-ca"
        status, output = run_command("ca", "create", "--dir", other_ca)
        require(status == 0, output)
        tls = tomllib.loads(get_config_path(signer).read_text())["tls"]
        originals = {
            directory / tls[name]: (directory / tls[name]).read_bytes()
            for name in ("ca", "certificate")
        }
        shutil.copy(create_identity(cluster, "a") / "tls.crt", directory / tls["certificate"])
        shutil.copy(other_ca / "ca.crt", directory / tls["ca"])
        require(IS_CONTROL or not reload_process(signer), "the reload succeeded")
        time.sleep(3)
        during = describe_answer(cluster.sign("during", "t", bytes(32)))
        for path, contents in originals.items():
            path.write_bytes(contents)
        time.sleep(10)
        after = describe_answer(cluster.sign("after", "t", bytes(32)))
        check_status = run_command("config", "check", get_config_path(signer))[0]
        log = read_log_tail(signer, 2)
    check_promise(
        after == "signed",
        f"with the invalid files: {during}; 10 s after their restoration: {after}; "
        f"config check exits with {check_status}\n{log}",
    )
