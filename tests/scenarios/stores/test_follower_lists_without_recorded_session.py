"""Expected: a list has every session that was answered before the call, on any coordinator
(docs/session-history.md names the only sessions that are not listed).

Nothing fails. A client signs a session on the leader of a replicated store, and then lists that
channel's sessions on a follower, for 200 channels. With `--control`, it lists them on the leader.
"""

import contextlib

from support.api import open_connection, send_call
from support.assertions import IS_CONTROL, check_promise, known_issue, require
from support.cluster import create_two_signer_cluster
from support.processes import wait_for_leader

CHANNEL_COUNT = 200


def list_session_ids(connection, channel):
    """Return the IDs of all pages."""
    session_ids, query = [], f"channel={channel}"
    while True:
        page = send_call(connection, "GET", f"/v1/trees/t/sessions?{query}")
        require("error" not in page and not page.get("unreadable_count"), f"the page is {page}")
        session_ids += [session["session_id"] for session in page["sessions"]]
        if not page.get("next_page_token"):
            return session_ids
        query = f"channel={channel}&page_token={page['next_page_token']}"


@known_issue
def test_follower_lists_without_recorded_session():
    with create_two_signer_cluster("--coordinators", 3) as cluster:
        leader_index = wait_for_leader(cluster.find_processes("coordinator"))
        listing_index = (leader_index + (not IS_CONTROL)) % 3
        cluster.wait_until_signing("t")
        omitted_ids = []
        with (
            contextlib.closing(open_connection(cluster, leader_index)) as signing_connection,
            contextlib.closing(open_connection(cluster, listing_index)) as listing_connection,
        ):
            for channel in range(CHANNEL_COUNT):
                session_id = f"s{channel}"
                body = {"tree": "t", "channel": channel, "message": "00", "timeout_ms": 10_000}
                answer = send_call(signing_connection, "PUT", f"/v1/sessions/{session_id}", body)
                require("signature" in answer, f"the session answers {answer}")
                if session_id not in list_session_ids(listing_connection, channel):
                    omitted_ids.append(session_id)
        check_promise(
            not omitted_ids,
            f"the complete list omits {len(omitted_ids)} of {CHANNEL_COUNT} answered sessions",
        )
