"""Bursts of calls in `StreamCalls` batches."""

import collections
import types

from support.concurrency import start_thread
from support.protobuf import encode_batch, encode_field, send_batches


def encode_batches(field_number, record_ids, suffix):
    """Return `StreamCalls` batches with one call per ID. `suffix` has the other fields."""
    calls = [
        (field_number, encode_field(1, record_id.encode()) + suffix) for record_id in record_ids
    ]
    return [encode_batch(calls[offset : offset + 500]) for offset in range(0, len(calls), 500)]


def send_burst(cluster, batches, identity_directory):
    """Divide `batches` among the coordinators, send all at once, and count the kinds of reply."""
    coordinators = cluster.info["coordinators"]
    threads = [
        start_thread(
            send_batches,
            types.SimpleNamespace(info={"coordinators": [coordinator]}),
            batches[index :: len(coordinators)],
            identity_directory,
        )
        for index, coordinator in enumerate(coordinators)
    ]
    return sum(
        (collections.Counter(join_thread()) for join_thread in threads), collections.Counter()
    )


def send_in_chunks(cluster, batches, identity_directory, batch_count):
    """Like `send_burst`, with at most `batch_count` batches in flight."""
    offsets = range(0, len(batches), batch_count)
    counts = (
        send_burst(cluster, batches[offset : offset + batch_count], identity_directory)
        for offset in offsets
    )
    return sum(counts, collections.Counter())
