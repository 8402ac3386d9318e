"""Runs the programs under test and the C compiler."""

import os
import subprocess
import tempfile
from pathlib import Path

from support.assertions import require

REPOSITORY = Path(__file__).resolve().parents[3]
BINARY = Path(os.environ.get("NESTSIG_BINARY", REPOSITORY / "target/release/nestsig")).resolve()


def find_release(commit):
    """Return the build of `commit` in NESTSIG_RELEASED_DIR, or None if there is none."""
    directory = os.environ.get("NESTSIG_RELEASED_DIR")
    path = directory and Path(directory, f"nestsig-{commit}")
    return path if path and path.exists() else None


def run_nestsig(*arguments, timeout=30):
    return subprocess.run(
        [BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=timeout
    )


def run_command(*arguments, timeout=50):
    """Return the exit status and both outputs of one `nestsig` command."""
    result = run_nestsig(*arguments, timeout=timeout)
    return result.returncode, (result.stdout + result.stderr).strip()


def run_setup_command(*arguments):
    result = run_nestsig(*arguments)
    require(
        result.returncode == 0,
        f"{arguments[:2]} exited with {result.returncode}: {result.stderr.strip()}",
    )
    return result.stdout.strip()


def compile_preload(name):
    """Compile `name`.c of this directory for LD_PRELOAD, and return the library's path."""
    library = Path(tempfile.gettempdir()) / f"{name}.so"
    if not library.exists():
        source = Path(__file__).with_name(f"{name}.c")
        subprocess.run(
            ["cc", "-O1", "-shared", "-fPIC", "-Wl,-z,now", source, "-o", library], check=True
        )
    return library
