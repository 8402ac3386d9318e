"""Fault: `psbt sign --output` and `bench --history` replace any existing file, including a signer's
only key, and exit with 0.

Expected: no command overwrites a key (docs/deployment.md). With `--control` the outputs are new
files.
"""

from pathlib import Path

from support.assertions import IS_CONTROL, check_promise
from support.cluster import create_two_signer_cluster
from support.commands import run_nestsig
from support.psbt import build_psbt, run_psbt_sign


def test_output_overwrites_key():
    with create_two_signer_cluster() as cluster:
        cluster.wait_until_signing("t")
        signer_key, tls_key = (
            Path(cluster.find_processes("signer", "a")[0]["data_dir"]) / "signer.key.age",
            cluster.cluster_file.parent / "ca/ca.key",
        )
        originals = {path: path.read_bytes() for path in (signer_key, tls_key)}
        suffix = ".new" if IS_CONTROL else ""
        signed = run_psbt_sign(
            cluster,
            build_psbt(cluster.compute_public_key("t", 5, b"")),
            "--output",
            f"{signer_key}{suffix}",
        )
        bench = run_nestsig(
            "bench",
            "--cluster",
            cluster.cluster_file,
            "--tree",
            "t",
            "--rate",
            5,
            "--duration-s",
            1,
            "--peer-signers",
            0,
            "--history",
            f"{tls_key}{suffix}",
        )
        overwritten_names = [
            path.name for path, contents in originals.items() if path.read_bytes() != contents
        ]
    check_promise(
        not overwritten_names,
        f"{overwritten_names} were overwritten; psbt sign exited with {signed.returncode}, "
        f"bench with {bench.returncode}",
    )
