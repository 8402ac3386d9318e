"""A device that sends no Announcement holds a reservation. One of three coordinators reloads with
the address of the device's other replica instead, and gets a query.

Expected: the reservation signs on the other coordinators, which still list its holder. With
`--control`, the devices send their Announcement.
"""

import re
import time
from pathlib import Path

from support.api import describe_answer
from support.assertions import IS_CONTROL, check_promise, require
from support.channels import complete_session, count_states, create_completions
from support.cluster import create_two_signer_cluster
from support.config import get_config_path, get_listen_address
from support.devices import DEVICE_COMMAND, replace_with_device
from support.processes import reload_config


def disable_announcements():
    path = Path(DEVICE_COMMAND[-1])
    script = (
        f"import runpy, sys; sys.path.insert(0, {str(path.parent)!r}); import link; "
        f"link.ANNOUNCEMENT_REQUEST_KEY = None; runpy.run_path({str(path)!r}, run_name='__main__')"
    )
    DEVICE_COMMAND[-1:] = ["-c", script]


def test_device_without_announcement_loses_reservations():
    if not IS_CONTROL:
        disable_announcements()
    options = "--allow-counterparty", "--signer-replicas", 2, "--coordinators", 3
    with create_two_signer_cluster(*options) as cluster:
        devices = cluster.find_processes("signer", "b")
        coordinators = cluster.find_processes("coordinator")
        for device in devices:
            replace_with_device(cluster, device)
        holder, successor = (f'"{get_listen_address(device)}"' for device in devices)
        for coordinator in coordinators:
            text = get_config_path(coordinator).read_text()
            text = re.sub(r",\s*" + re.escape(successor), "", text)
            require(reload_config(coordinator, text), "the first reload failed")
        time.sleep(2)
        cluster.wait_until_signing("t")
        [body] = create_completions(cluster, 1)

        text = get_config_path(coordinators[1]).read_text().replace(holder, successor)
        require(reload_config(coordinators[1], text), "the second reload failed")
        time.sleep(2)
        states = count_states(cluster, ["n0"], 1)
        answer = complete_session(cluster, "s", body)
    check_promise("signature" in answer, f"{states=}; the session: {describe_answer(answer)}")
