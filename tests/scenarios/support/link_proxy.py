"""A proxy in a separate process, whose delays do not depend on the scenario's load."""

import json
import subprocess
import sys
from pathlib import Path

from support.assertions import require
from support.config import get_config_path, get_listen_address, replace_text
from support.processes import reload_process, wait_for_link


class LinkProxy:
    """A process that forwards the links of a cluster. Modes: pass, hold, hold-up, hold-down,
    reset, refuse.
    """

    def __init__(self, cluster):
        self.process = cluster.spawn(
            [sys.executable, "-P", Path(__file__).with_name("link_proxy_server.py")],
            subprocess.PIPE,
            stdin=subprocess.PIPE,
            text=True,
        )

    def send_command(self, **command):
        print(json.dumps(command), file=self.process.stdin, flush=True)
        return self.process.stdout.readline().strip()

    def add_delayed_link(self, target_address, round_trip_ms):
        """Return an address that forwards to `target_address`, and adds `round_trip_ms`."""
        address = self.send_command(target=target_address)
        self.set_mode([address], "pass", round_trip_ms / 2)
        return address

    def route_link(self, source, target_address):
        """Replace `target_address` in the configuration of `source`. Return the address of the
        proxy.
        """
        address = self.send_command(target=target_address)
        replace_text(get_config_path(source), f'"{target_address}"', f'"{address}"')
        return address

    def route_child(self, parent, child, delay_ms=0):
        """Route the link from the process `parent` to the process `child`, with `delay_ms` in each
        direction. Return the address of the proxy once that link is open.
        """
        address = self.route_link(parent, get_listen_address(child))
        self.set_mode([address], "pass", delay_ms)
        require(reload_process(parent), f"the reload of {parent['name']} failed")
        wait_for_link(parent, address)
        return address

    def set_mode(self, addresses, mode, delay_ms=0):
        self.send_command(addresses=addresses, mode=mode, delay_ms=delay_ms)
