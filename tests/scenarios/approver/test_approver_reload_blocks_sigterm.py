"""Expected: the approver exits within 10 s of a SIGTERM that follows a SIGHUP. Trigger:
`derivation_count = 1000000` with one recovery descriptor as change. `--control` keeps the default.

Fault: each SIGHUP derives every address again, and the approver reads no signal meanwhile. With the
documented maximum of `derivation_count`, that takes over a minute on four cores.
"""

import signal
import subprocess
import time
from pathlib import Path

import pytest

from support.approved_channels import Approver
from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.psbt import export_descriptor

pytest.importorskip("btclib_wallet")
from btclib_wallet import bip32


@pytest.mark.under_load
def test_approver_reload_blocks_sigterm():
    xpub = bip32.xpub_from_xprv(bip32.rootxprv_from_seed(bytes([2]) * 32))
    with create_two_signer_cluster() as cluster:
        options = ["--recovery-key", f"{xpub}/<0;1>/*", "--recovery-delay", "52560"]
        descriptor = export_descriptor(cluster, Path(cluster.directory.name), *options)
        wallet = (
            f'[wallet]\nallowed_destinations = ["*"]\nchange = ["{descriptor}"]\n'
            "daily_limit_sat = 1000\nmax_fee_rate = 50\n"
        )
        approver = Approver(cluster, 10_000_000, wallet_rules=wallet).install()
        if not IS_CONTROL:
            path = approver.config_path
            path.write_text("derivation_count = 1000000\n" + path.read_text())
        approver.process.send_signal(signal.SIGHUP)
        time.sleep(1)
        approver.process.terminate()
        try:
            approver.process.wait(10)
        except subprocess.TimeoutExpired:
            check_promise(False, "the approver still runs 10 s after SIGTERM")
