"""A session's tree gets another name, and its name gets other children. The coordinator is backed
up, loses its volume, and is restored, all with the runbook's blocks.

Expected (docs/api.md): the repeat with `expected_public_key` gets its recorded signature, as it did
before the loss. With `--control`, only the store's directory is lost.
"""

import json

from support.assertions import IS_CONTROL, check_promise, require
from support.concurrency import wait_until
from support.config import record_trees
from support.deployment import Deployment

STOP_SCRIPT = (
    'kill -KILL "$(cat coordinator.pid)"; '
    'while ps -L -o stat= "$(cat coordinator.pid)" | grep -qv Z; do sleep 0.1; done; '
)
RENAME_SCRIPT = """
nestsig tree create --dir coordinator --name treasury --output ../public/treasury.invitation \
    --child ../public/alice.toml --child ../public/bob.toml
sed -i 's/^custody = /legacy = /; s/^treasury = /custody = /' coordinator/config.toml
"""


def test_runbook_backup_omits_tree_history():
    with Deployment() as deployment:

        def run_script(script):
            status, output = deployment.run_script("operator", script)
            require(status == 0, output)

        def repeat_session(*options):
            output = deployment.sign_message("--json", "--session-id=sweep", *options)[1]
            return json.loads(output.splitlines()[0])

        def read_metric(name):
            return deployment.read_metric("operator", 9103, name)

        deployment.run_section("deployment", "The ceremony")
        session = repeat_session()
        require("signature" in session, f"the session answers {session}")
        signature, key_option = (
            session["signature"],
            f"--expected-public-key={session['public_key']}",
        )
        reload_count = read_metric("nestsig_config_reloads_total")
        run_script(RENAME_SCRIPT)
        record_trees(deployment.root / "operator/coordinator/config.toml")
        run_script('kill -HUP "$(cat coordinator.pid)"')
        require(
            wait_until(lambda: read_metric("nestsig_config_reloads_total") > reload_count, 10)
            and not read_metric("nestsig_config_reload_failed"),
            "the reload failed",
        )
        answer = repeat_session(key_option)
        require(
            answer.get("signature") == signature, f"before the loss, the repeat answers {answer}"
        )
        deployment.run_section("runbook", "What to back up")
        run_script(
            STOP_SCRIPT + "rm -r coordinator/store"
            if IS_CONTROL
            else STOP_SCRIPT + "rm -r coordinator; tar -xf backup/coordinator.tar"
        )
        deployment.run_section("runbook", "A lost store")
        answer = repeat_session(key_option)
    check_promise(answer.get("signature") == signature, f"the repeat answers {answer}")
