"""Expected: the review lists each change (docs/ceremony.md). If the new manifest drops the tree
`treasury`, the owner of one of its signers sees that name before it confirms, at its workstation or
on the signer's host, although the directory has moved there as the manual says.

With `--control` a copy of the signer's directory is at the workstation.
"""

from support.assertions import IS_CONTROL, check_promise, require
from support.ceremony import EXAMPLE_MANIFEST, Ceremony, replace_once


def test_review_omits_changes_of_moved_directories() -> None:
    with Ceremony() as ceremony:
        ceremony.deploy_and_sign(
            replace_once(EXAMPLE_MANIFEST, "[trees]\n", '[trees]\ntreasury = ["alice", "bob"]\n')
        )
        if IS_CONTROL:
            ceremony.copy_to_workstation("alice", "192.0.2.11", "signer.alice")
        ceremony.create_keys(EXAMPLE_MANIFEST)
        ceremony.review_bundle()
        _, host_review = ceremony.run_script(
            "192.0.2.11",
            "cp $PUBLIC/ceremony.toml $PUBLIC/ceremony.bundle .; nestsig ceremony next "
            "--owner alice",
        )
        ceremony.confirm_bundle()

        path = (
            ceremony.get_machine("192.0.2.11") / "hosts/192.0.2.11/signer.alice/enrollments.jsonl"
        )
        require("treasury" not in path.read_text(), "the enrollment was not removed")
        check_promise(
            "treasury" in ceremony.reviews["alice"] + host_review,
            f"no review named the removed enrollment. Workstation:\n{ceremony.reviews['alice']}\n"
            f"Host:\n{host_review}",
        )
