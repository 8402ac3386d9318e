"""Summarizes the log of slow_calls.c."""
import collections, os, re
rows = collections.defaultdict(list)
for line in open(os.environ["SLOW_LOG"]):
    _, ms, _, thread, call, path = line.split()[:6]
    kind = ("L/" if "raft-log" in path else "") + re.sub(r"\d+", "", path.rsplit("/")[-1])[-8:]
    rows[f"{thread[:11]} {call[:9]} {kind}"].append(int(ms))
for name, ms in sorted(rows.items(), key=lambda row: -sum(row[1]))[:7]:
    print(f" {name} n={len(ms)} sum={sum(ms)} max={max(ms)}")
os.unlink(os.environ["SLOW_LOG"])
