"""Expected: `backup save` backs up an approver's directory, which docs/runbook.md lists under "What
to back up", without its state file.

With `--control` it backs up a client's directory.
"""

from support.assertions import IS_CONTROL, check_promise
from support.ceremony import EXAMPLE_MANIFEST, Ceremony

APPROVER_CONFIG = """
listen = "127.0.0.1:7500"
signers = ["alice"]
enrollments = "../../hosts/192.0.2.11/signer.alice/enrollments.jsonl"

[wallet]
allowed_destinations = ["*"]
daily_limit_sat = 1000
max_fee_rate = 100
"""


def test_backup_save_rejects_approver() -> None:
    with Ceremony() as ceremony:
        ceremony.create_keys(
            EXAMPLE_MANIFEST + 'desk = { owner = "alice", calls = ["sign"] }\n'
            '[services]\napprover = { owner = "alice" }\n'
        )
        ceremony.review_bundle()
        ceremony.confirm_bundle()
        path = ceremony.get_workstation("alice") / "services/approver/approver.toml"
        path.write_text(APPROVER_CONFIG)
        ceremony.run_setup_script("alice", f"nestsig-approver init --config {path}")
        directory = "clients/desk" if IS_CONTROL else "services/approver"
        status, output = ceremony.run_script(
            "alice", f"nestsig backup save --output-dir backup {directory}"
        )
        check_promise(status == 0, f"exit status {status}: {output}")
        status, names = ceremony.run_script("alice", "tar -t -f backup/*.tar")
        check_promise(status == 0 and "state.db" not in names, f"the archive has {names}")
