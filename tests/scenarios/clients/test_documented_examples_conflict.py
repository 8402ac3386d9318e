"""Fault: the manual's examples use the session ID `payment-1` for different requests, so a reader
who has run the README's example gets `conflict` from those of the other pages, on the same demo
cluster.

Expected: the signing examples of README.md, docs/api.md, docs/clients.md and the Python README all
succeed on one cluster. Trigger: they run as written, in that order. With `--control` each gets its
own ID.
"""

import os
import re
import secrets
import subprocess
import sys

from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.commands import BINARY, REPOSITORY

PAGES = ["README.md", "docs/api.md", "docs/clients.md", "clients/python/README.md"]


def test_documented_examples_conflict():
    conflicts = []
    with Cluster(write_topology(["a", "b"], {}, {"custody": ["a", "b"]})) as cluster:
        cluster.wait_until_signing("custody")
        directory = cluster.cluster_file.parent
        (directory / ".nestsig").symlink_to(".")
        environment = {
            **os.environ,
            "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
            "no_proxy": "127.0.0.1",
        }
        for page in PAGES:
            for language, block in re.findall(
                r"(?s)```(sh|python)\n(.*?)```", (REPOSITORY / page).read_text()
            ):
                if re.search(r"nestsig sign |client\.sign\(|/v1/sessions/", block):
                    block = re.sub(r"nestsig bench.*", "", block)
                    block = (
                        block.replace("payment-1", secrets.token_hex(8)) if IS_CONTROL else block
                    )
                    interpreter = ["bash", "-e"] if language == "sh" else [sys.executable]
                    result = subprocess.run(
                        [*interpreter, "-c", block],
                        cwd=directory,
                        env=environment,
                        capture_output=True,
                        text=True,
                        timeout=30,
                    )
                    has_conflict = "conflict" in (result.stdout + result.stderr).lower()
                    require(
                        has_conflict or result.returncode == 0, f"{page}: {result.stderr[-300:]!r}"
                    )
                    conflicts += [f"{page} ({language})"] * has_conflict
    check_promise(not conflicts, f"these examples answer `conflict`: {', '.join(conflicts)}")
