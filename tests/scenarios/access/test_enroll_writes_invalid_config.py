"""Fault: `enroll` adds the inviting parent to `parents` without validating the result. If a group
has the name of one of its signers, every command exits with 0, and that signer's configuration is
invalid: it does not restart for its existing trees, and `backup create` fails.

Expected: a command refuses the name, or the signer's configuration stays valid. Trigger: Bob, whose
signer is in a tree already, names his group `bob`. With `--control` he names it `desk`.
"""

from support.assertions import IS_CONTROL, check_promise, require
from support.deployment import Deployment


def test_enroll_writes_invalid_config():
    with Deployment() as deployment:
        deployment.run_section("deployment", "The ceremony")
        for owner, script in (
            (
                "bob",
                f"nestsig init group --dir group --name {'desk' if IS_CONTROL else 'bob'} "
                '--address "$HOST:7102" '
                "--child ../public/bob.toml --child ../public/alice.toml; cp "
                "group/descriptor.toml ../public/desk.toml",
            ),
            (
                "operator",
                "nestsig tree create --dir coordinator --name second --output "
                "../public/second.invitation "
                "--child ../public/desk.toml --child ../public/carol.toml > ../public/second.hex",
            ),
            (
                "bob",
                "nestsig enroll --dir group --invitation ../public/second.invitation "
                '--tree-key "$(cat ../public/second.hex)" --output desk.invitation',
            ),
            (
                "bob",
                'nestsig enroll --dir signer --invitation desk.invitation --tree-key "$(cat '
                '../public/second.hex)"',
            ),
        ):
            status, output = deployment.run_script(owner, script)
            if status:
                require(not IS_CONTROL, f"{output!r}")
                break
        check_status, output = deployment.run_script(
            "bob", "nestsig config check signer/config.toml"
        )
    check_promise(
        check_status == 0,
        f"the last command exited with {status}, and left an invalid configuration: "
        f"{output.splitlines()[-1]}",
    )
