"""Reads the session history and the listings of the record store."""

import json
from urllib.parse import urlencode

from support.assertions import require
from support.commands import run_setup_command
from support.config import get_config_path


def list_session_ids(cluster, coordinator=0, **query):
    """Return the IDs on all pages of tree `t`, none of which may have skipped a record."""
    session_ids, query = [], {"page_size": 1000, "timeout_ms": 4000, **query}
    while True:
        page = cluster.send_request(
            "GET", f"/v1/trees/t/sessions?{urlencode(query)}", coordinator=coordinator
        )
        require("error" not in page and not page.get("unreadable_count"), f"a page is {page}")
        session_ids += [session["session_id"] for session in page.get("sessions", [])]
        if not page.get("next_page_token"):
            return session_ids
        query["page_token"] = page["next_page_token"]


def run_store_listing(coordinator, *arguments):
    output = run_setup_command("store", *arguments, "--config", get_config_path(coordinator))
    return [json.loads(line) for line in output.splitlines() if line.startswith("{")]


def list_channels(coordinator):
    lines = run_store_listing(coordinator, "channels", "--tree", "t")
    return {line["channel"]: line["state"] for line in lines}
