"""A session that every policy allows must not be recorded as `refused`.

The signer `c` allows channels 0 to 99. Its sibling `d` is unavailable for 3 s, because its approver
is down. A session on channel 1 must answer `outcome_unknown`, and be signed once `d` is back.
Meanwhile another session asks for channel 500, which `c` refuses. That refusal must not fail the
first session. With --control there is no other session.
"""

import socket
import time

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.cluster import Cluster, write_topology
from support.concurrency import start_thread
from support.config import get_config_path, replace_text
from support.processes import get_process, reload_process


def set_policy(process, old, new):
    replace_text(get_config_path(process), old, new)
    reload_process(process)
    time.sleep(0.5)


ALLOW_ALL = 'kind = "allow-all"'


def test_refusal_is_recorded_for_another_session():
    with Cluster(
        write_topology(["a", "c", "d"], {"outer": ["c", "d"]}, {"t": ["a", "outer"]})
    ) as cluster:
        cluster.wait_until_signing("t")
        with socket.create_server(("127.0.0.1", 0)) as silent_approver:
            approver = (
                'kind = "approver"\nname = "approver"\naddress = '
                f'"127.0.0.1:{silent_approver.getsockname()[1]}"'
            )
            set_policy(
                get_process(cluster, "c"),
                ALLOW_ALL,
                'kind = "rules"\nchannels = [{ first = 0, last = 99 }]',
            )
            set_policy(get_process(cluster, "d"), ALLOW_ALL, approver)
            get_answer = start_thread(cluster.sign, "allowed", "t", b"payment", channel=1)
            time.sleep(0.8)
            if not IS_CONTROL:
                print(
                    "channel 500:",
                    describe_answer(cluster.sign("forbidden", "t", b"other", channel=500)),
                )
            first = get_answer()
        set_policy(get_process(cluster, "d"), approver, ALLOW_ALL)
        require(
            "signature" in cluster.sign("later", "t", b"payment", channel=1),
            "channel 1 does not sign",
        )
        repeat = cluster.sign("allowed", "t", b"payment", channel=1)
    check_promise(
        "signature" in repeat,
        f"the session on the allowed channel answers `{describe_answer(first)}`, and its "
        f"repeat after the outage `{describe_answer(repeat)}`",
    )
