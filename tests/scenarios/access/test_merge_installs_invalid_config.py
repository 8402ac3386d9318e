"""Expected: `ceremony next --confirm` installs no configuration with which the node cannot start.
Here the owner has added a rule to `[policy]`, and the manifest changes its `kind` to `allow-all`.

With `--control` the owner adds no rule.
"""

from support.assertions import IS_CONTROL, check_promise
from support.ceremony import EXAMPLE_MANIFEST, Ceremony, replace_once


def test_merge_installs_invalid_config() -> None:
    with Ceremony() as ceremony:
        ceremony.deploy_and_sign(EXAMPLE_MANIFEST)
        path = ceremony.get_machine("192.0.2.11") / "hosts/192.0.2.11/signer.alice/config.toml"
        if not IS_CONTROL:
            rule = 'kind = "rules"\ntrees = ["custody"]'
            path.write_text(replace_once(path.read_text(), 'kind = "rules"', rule))
        ceremony.try_manifest(
            replace_once(
                EXAMPLE_MANIFEST, '"rules", max_signatures_per_second = 8000', '"allow-all"'
            )
        )
        status, output = ceremony.run_script("192.0.2.11", f"nestsig config check {path}")
        check_promise(status == 0, output)
