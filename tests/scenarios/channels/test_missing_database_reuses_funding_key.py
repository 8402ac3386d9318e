"""Expected: `Open` uses an unused funding key, or the service refuses to start without its data.

The service restarts while the volume of its database is not mounted, so the file is absent.
`--control` leaves the file in place.
"""

from pathlib import Path

import grpc

from support.assertions import IS_CONTROL, check_promise
from support.channel_service import ChannelService
from support.cluster import create_two_signer_cluster


def test_missing_database_reuses_funding_key():
    with create_two_signer_cluster("--allow-counterparty") as cluster:
        service, directory = ChannelService(cluster), Path(cluster.directory.name)
        first_funding, _ = service.open_channel()
        service.process.terminate()
        service.process.wait()
        for path in [] if IS_CONTROL else list(directory.glob("node.db*")):
            path.rename(directory / f"unmounted-{path.name}")
        try:
            service.start_process()
            service.channel = service.open_connection()
            second_funding, _ = service.open_channel()
        except (RuntimeError, grpc.RpcError):
            check_promise(not IS_CONTROL, "the service failed with its database")
            return
        check_promise(
            second_funding.funding_key != first_funding.funding_key,
            f"a new channel has the key and the ID of the open channel {second_funding.id}",
        )
