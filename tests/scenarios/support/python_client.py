"""The Python client and its watcher."""

import contextlib
import threading

import nestsig


def create_client(cluster):
    return nestsig.Client(nestsig.Cluster.load(cluster.cluster_file))


class LossCollector:
    """Loops on `watcher.wait_for_losses` in a thread, as the documentation describes."""

    def __init__(self, watcher):
        self.lost_ids = set()
        threading.Thread(target=self.collect_losses, args=(watcher,), daemon=True).start()

    def collect_losses(self, watcher):
        with contextlib.suppress(RuntimeError):
            while True:
                self.lost_ids.update(watcher.wait_for_losses())
