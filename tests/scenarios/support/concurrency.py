"""Polling and threads."""

import threading
import time


def wait_until(predicate, timeout_s, interval_s=0.05):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def start_thread(function, *arguments, **keywords):
    """Run `function` in a thread. Return a function that waits for its result."""
    results = []
    thread = threading.Thread(
        target=lambda: results.append(function(*arguments, **keywords)), daemon=True
    )
    thread.start()
    return lambda: (thread.join(), results[0])[1]
