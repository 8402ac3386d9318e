"""Runs the table's tests on copies of the crate that each lack one safeguard.

Prints the tests that fail for each mutation. Exits with 1 unless a test catches every
mutation. NESTSIG_TABLE_SEEDS=START..END selects the seeds of the simulations.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CRATE = Path(__file__).resolve().parents[2]
ROOT = CRATE.parents[1]
WORKSPACE = ROOT / "target/table-mutations"
# The copy without a mutation, in which every test must pass.
CONTROL = "none"
VIOLATION = r"(nonce reuse|reservation lost|no common table|no signature)(?:.*(, seed [1-9]\d*))?"

# The path below src/, the text to replace, and its replacement.
Replacement = list[str]


def create_copy(name: str, replacements: list[Replacement]) -> None:
    directory = WORKSPACE / "crates" / name
    shutil.copytree(CRATE, directory, copy_function=shutil.copyfile)
    manifest = directory / "Cargo.toml"
    text = manifest.read_text().replace(CRATE.name, name, 1)
    manifest.write_text(text + '\n[lib]\nname = "nestsig_signer_core"\n')
    for path, old, new in replacements:
        source = directory / "src" / path
        text = source.read_text()
        # Any white space matches, since rustfmt moves line breaks.
        pattern = r"\s+".join(map(re.escape, old.split()))
        text, count = re.subn(pattern, new, text)
        if count != 1:
            sys.exit(f"{name}: expected one occurrence of {old!r} in {path}, got {count}")
        source.write_text(text)


def build_copies(mutations: dict[str, list[Replacement]]) -> dict[str, str]:
    """Returns the test executable of each mutation."""
    shutil.rmtree(WORKSPACE / "crates", ignore_errors=True)
    for name, replacements in mutations.items():
        create_copy(name, replacements)
    manifest = re.sub(
        r"(?m)^members = .*", 'members = ["crates/*"]', (ROOT / "Cargo.toml").read_text()
    )
    (WORKSPACE / "Cargo.toml").write_text(manifest)
    shutil.copyfile(ROOT / "Cargo.lock", WORKSPACE / "Cargo.lock")
    for dependency in ["nestsig-curve", "nestsig-musig"]:
        shutil.copytree(CRATE.parent / dependency, WORKSPACE / "crates" / dependency)
    command = ["cargo", "test", "--no-run", "--test=table", "--message-format=json"]
    command += [f"--package={name}" for name in mutations]
    result = subprocess.run(command, cwd=WORKSPACE, stdout=subprocess.PIPE, text=True, check=False)
    executables = {}
    for message in map(json.loads, result.stdout.splitlines()):
        if message.get("executable"):
            executables[Path(message["manifest_path"]).parent.name] = message["executable"]
        elif message.get("message", {}).get("level") == "error":
            print(message["message"]["rendered"], file=sys.stderr)
    result.check_returncode()
    return executables


def run_tests(executable: str, test_filter: str) -> dict[str, str]:
    """Returns the cause of each failed test."""
    command = [executable, "--test-threads=1", test_filter]
    output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    if "test result:" not in output:
        sys.exit(f"{executable} has not finished: {output}")
    failures = {}
    for test, text in re.findall(r"(?s)---- (\S+) stdout ----(.*?)(?=\n----|\nfailures:)", output):
        violation = re.search(VIOLATION, text)
        failures[test] = "".join(violation.groups("")) if violation else "assertion"
    return failures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the mutations to run; all by default")
    parser.add_argument("--filter", default="", help="run only the tests whose names contain this")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    table = tomllib.loads(Path(__file__).with_name("mutations.toml").read_text())
    mutations = {CONTROL: []} | table
    mutations = {name: mutations[name] for name in arguments.names or mutations}
    executables = build_copies(mutations)
    is_passed = True
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = executor.map(
            lambda name: run_tests(executables[name], arguments.filter), mutations
        )
        for name, failures in zip(mutations, results, strict=True):
            print(name, *(f"  {test}: {cause}" for test, cause in failures.items()), sep="\n")
            is_passed &= bool(failures) != (name == CONTROL)
    sys.exit(0 if is_passed else 1)


if __name__ == "__main__":
    main()
