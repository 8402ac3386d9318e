"""Fault: `ceremony next` is killed at each of its renames, while it creates keys or installs.

Expected: repeating the command completes the step, and the directories pass `config check`.
With `--control` nothing is killed.
"""

import itertools
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.assertions import IS_CONTROL, check_promise, require
from support.commands import BINARY, run_nestsig, run_setup_command

RENAME_CALLS = "rename,renameat,renameat2"
MANIFEST = """
ca_owner = "owner"
trees.t = ["a", "b"]
signers.a = SIGNER_A
signers.b = SIGNER_B
witnesses.w = { owner = "owner", host = "w.example.com" }
witnesses.x = { owner = "other", host = "x.example.com" }
witnesses.y = { owner = "other", host = "y.example.com" }
witnesses.z = { owner = "other", host = "z.example.com" }
coordinator = { owner = "owner", members = [MEMBERS], witnesses = ["w", "x", "y", "z"] }
"""


def build_manifest(member_count: int) -> str:
    members = [f'{{ id = {index}, host = "c{index}" }}' for index in range(member_count)]
    manifest = MANIFEST.replace("MEMBERS", ", ".join(members))
    for name, owner in (("A", "owner"), ("B", "other")):
        replicas = f'replicas = [{{ host = "{name}", witnesses = ["w"] }}]'
        signer = f'{{ owner = "{owner}", policy.kind = "allow-all", {replicas} }}'
        manifest = manifest.replace(f"SIGNER_{name}", signer)
    return manifest


def build_command(directory: Path, *options: str, owner: str = "owner") -> list[str]:
    manifest = directory / "ceremony.toml"
    return ["ceremony", "next", "--owner", owner, "--manifest", str(manifest), *options]


def get_confirmation(review: str) -> list[str]:
    return ["--confirm", review.split("Confirmation code: ")[1].split()[0]]


def run_until_killed(command: list[str], rename_number: int) -> bool:
    """Return whether the command was killed before it ended."""
    tracer = ["strace", "-o", "/dev/null", "-e", f"trace={RENAME_CALLS}"]
    if not IS_CONTROL:
        tracer += ["-e", f"inject={RENAME_CALLS}:signal=KILL:when={rename_number}"]
    return subprocess.run([*tracer, BINARY, *command], capture_output=True).returncode != 0


@pytest.mark.under_load
@pytest.mark.parametrize(("is_installing", "member_count"), [(False, 2), (True, 1), (True, 2)])
def test_interrupted_ceremony_cannot_be_repeated(is_installing: bool, member_count: int) -> None:
    with tempfile.TemporaryDirectory() as root:
        original, directory = Path(root, "original"), Path(root, "copy")
        original.mkdir()
        (original / "ceremony.toml").write_text(build_manifest(member_count))
        run_setup_command(*build_command(original, owner="other"))
        shutil.rmtree(original / "hosts")
        options = []
        if is_installing:
            options = get_confirmation(run_setup_command(*build_command(original)))
        for rename_number in itertools.count(1):
            shutil.copytree(original, directory)
            was_killed = run_until_killed(build_command(directory, *options), rename_number)
            result = run_nestsig(*build_command(directory, *options))
            if not is_installing and result.returncode == 0:
                result = run_nestsig(*build_command(directory, *get_confirmation(result.stdout)))
            if result.returncode == 0:
                result = run_nestsig(
                    "config", "check", *directory.glob("hosts/*/[!.]*/config.toml")
                )
            check_promise(result.returncode == 0, f"rename {rename_number}: {result.stderr}")
            check_promise(len(list(directory.glob("hosts/*/*/store/CURRENT"))) == 1, "no store")
            shutil.rmtree(directory)
            if not was_killed:
                break
        require(IS_CONTROL or rename_number > 5, f"the command made only {rename_number} renames")
