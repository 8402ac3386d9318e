"""Makes it safe to create a client in a child that was forked while another client was busy."""

import os
import threading

from . import _native


def register_fork_hooks() -> None:
    # `prepare_fork` blocks with the GIL, so a second forking thread must wait here instead.
    lock = threading.Lock()
    os.register_at_fork(
        before=_native.prepare_fork,
        after_in_parent=_native.finish_fork,
        after_in_child=_native.finish_fork_in_child,
    )
    # The hooks that are registered last run first before a fork, and last after it.
    os.register_at_fork(
        before=lock.acquire, after_in_parent=lock.release, after_in_child=lock.release
    )
