"""Prints the 100 ms windows with a p99 above 50 ms while one coordinator is interrupted."""
import collections, functools, json, sys
sys.path.insert(0, "benchmarks")
from run import *
with start_cluster(CUSTODY, REPLICATED) as cluster:
    cluster.run_bench(4000, 2, "--tree custody --peer-signers 0")
    for target, action in itertools.product(("follower", "leader"), ("kill", "pause")):
        process = find_process(cluster, target)
        path = ROOT / f"history-{time.time()}"
        with ThreadPoolExecutor() as executor:
            future = executor.submit(cluster.run_bench, 4000, 7, f"--tree custody --peer-signers 0 --history {path}")
            interrupt_process(cluster, process, action)
        report = future.result()
        windows = collections.defaultdict(list)
        for row in map(json.loads, open(path)):
            windows[int(row["start_ms"] // 100)].append(row["latency_ms"])
        p99 = {index: sorted(values)[len(values) * 99 // 100] for index, values in sorted(windows.items())}
        slow = [f"{index}:{value:.0f}" for index, value in p99.items() if value > 50]
        print(action, target, "missed", report["sent"] - report["signed"] + report["late"], f"max {report['signed_latency']['max_ms']:.0f} typical {sorted(p99.values())[35]:.0f} n={len(slow)}", *slow[:14], "|", flush=True)
