"""Makes the transfer of a small store's snapshot as long as that of a large one."""

import shutil
import subprocess
import time

from support.bench import sign_at_least
from support.config import get_listen_address, get_store_directory, set_store_options
from support.processes import restart_with_log, stop_process, wait_for_leader
from support.tcp_proxy import parse_port


def prepare_emptied_member(cluster, session_count, log_retention_s):
    """Fill the store, and return a stopped follower with an empty directory, which will need a
    snapshot.
    """
    members = cluster.find_processes("coordinator")
    for member in members:
        stop_process(member)
        set_store_options(member, log_retention_s=log_retention_s)
        restart_with_log(cluster, member)
        wait_for_leader(members)
    sign_at_least(cluster, session_count, 16_000, 4)
    emptied = members[wait_for_leader(members) - 1]
    stop_process(emptied)
    shutil.rmtree(get_store_directory(emptied))
    get_store_directory(emptied).mkdir(mode=0o700)
    time.sleep(log_retention_s + 2)
    return emptied


def limit_bandwidth(member, megabits_per_second):
    """Limit the traffic that the other members send to `member`, in the scenario's network
    namespace.
    """
    port = parse_port(get_listen_address(member))
    for command in (
        "ip link set lo mtu 1500",
        "tc qdisc replace dev lo root handle 1: htb default 0",
        f"tc class add dev lo parent 1: classid 1:1 htb rate {megabits_per_second}mbit "
        f"quantum 1514",
        "tc qdisc add dev lo parent 1:1 pfifo limit 40",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1",
    ):
        subprocess.run(command.split(), check=True)
