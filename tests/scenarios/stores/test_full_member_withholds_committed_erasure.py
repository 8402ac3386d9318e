"""Expected: a member with a full disk returns recorded answers while the other two members commit.

A client erases a session through the full member, and the others commit that. With `--control`, the
erasure goes through another member.
"""

import subprocess
import tempfile
from pathlib import Path

from support.api import get_error_code
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import create_two_signer_cluster
from support.concurrency import wait_until
from support.processes import is_ready

SESSION_PATH = "/v1/sessions/revoked"


def test_full_member_withholds_committed_erasure() -> None:
    volumes = Path(tempfile.mkdtemp())
    (volumes / "0").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m", "tmpfs", volumes / "0"], check=True)
    with create_two_signer_cluster("--coordinators", 3, "--store-dir", volumes) as cluster:
        members = cluster.find_processes("coordinator")

        def is_erased(index: int) -> bool:
            answer = cluster.send_request("GET", SESSION_PATH, None, index)
            return get_error_code(answer) == "erased"

        cluster.wait_until_signing("t")
        require("signature" in cluster.sign("revoked", "t", b"m"), "no signature")
        subprocess.run(["dd", "if=/dev/zero", f"of={volumes}/0/filler"], capture_output=True)
        require(wait_until(lambda: not is_ready(members[0]), 10), "the full member is ready")
        require(
            wait_until(lambda: "signature" in cluster.sign("later", "t", b"m", 1), 10),
            "the other members do not commit",
        )
        require(
            wait_until(lambda: "signature" in cluster.send_request("GET", SESSION_PATH), 10),
            "the full member does not answer lookups",
        )
        erasure = cluster.send_request("DELETE", SESSION_PATH, None, 1 if IS_CONTROL else 0)
        require(
            wait_until(lambda: is_erased(1), 10),
            f"the erasure is not committed, and answers {erasure}",
        )
        check_promise(
            wait_until(lambda: is_erased(0), 8),
            f"the erasure answers {erasure}, and 8 s later a lookup answers "
            f"{cluster.send_request('GET', SESSION_PATH)}",
        )
