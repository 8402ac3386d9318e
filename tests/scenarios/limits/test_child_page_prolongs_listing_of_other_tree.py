"""The signer `a` of the tree `t` answers each List with an empty Page that ends at the first
attempt ID of the requested range, which the link protocol allows.

Expected: `nestsig nonce list` of the tree `u`, which does not contain `a`, prints the reservations
of `u` and ends. A compromised child can block only its own trees (docs/security.md). With
`--control`, the test child forwards the signer's pages unchanged.
"""

import re
import subprocess

from support.assertions import IS_CONTROL, check_promise
from support.channels import reserve_nonces
from support.child_proxy import PAGE, ProxyLink, insert_test_child, split_child_records
from support.cluster import Cluster, write_topology
from support.commands import run_nestsig
from support.processes import get_process

# The type, request ID, timeout, first attempt ID and last attempt ID of a List.
LIST_PATTERN = re.compile(rb"\x11(\0{4}.{4}).{4}(.{16})\xff{16}", re.DOTALL)
NONCE_IDS = [f"nonce-{index}" for index in range(5)]
TIMEOUT_S = 30


class ShortPageLink(ProxyLink):
    def __init__(self, *writers):
        super().__init__(*writers)
        self.first_ids = {}

    async def handle_parent_frame(self, frame):
        self.first_ids.update(LIST_PATTERN.findall(frame))
        self.send_to_child(frame)

    async def handle_child_frame(self, frame):
        self.send_to_parent(b"".join(map(self.shorten_page, split_child_records(frame))))

    def shorten_page(self, record):
        if IS_CONTROL or record[0] != PAGE or record[1:9] not in self.first_ids:
            return record
        return record[:9] + self.first_ids.pop(record[1:9]) + bytes(4)


def test_child_page_prolongs_listing_of_other_tree() -> None:
    topology = write_topology(list("abcd"), {}, {"t": ["a", "b"], "u": ["c", "d"]})
    with Cluster(topology, "--allow-counterparty") as cluster:
        coordinator, signer = get_process(cluster, "coordinator"), get_process(cluster, "a")
        test_child = insert_test_child(coordinator, signer, ShortPageLink)
        cluster.wait_until_signing("u")
        reserve_nonces(cluster, "u", NONCE_IDS)
        arguments = ["nonce", "list", "--cluster", cluster.cluster_file, "--tree", "u"]
        try:
            result = run_nestsig(*arguments, timeout=TIMEOUT_S)
            status, output = f"exits with {result.returncode}", result.stdout + result.stderr
        except subprocess.TimeoutExpired as error:
            status, output = f"still runs after {TIMEOUT_S} s", (error.stdout or b"").decode()
        test_child.kill()
        listed_count = sum(nonce_id in output for nonce_id in NONCE_IDS)
        check_promise(
            status == "exits with 0" and listed_count == len(NONCE_IDS),
            f"nonce list {status}, with {listed_count} of {len(NONCE_IDS)} reservations: {output}",
        )
