# Store witnesses

This replaces [store-bookmarks](store-bookmarks.md), [store-answer-after-bookmark](store-answer-after-bookmark.md), [store-generations](store-generations.md)
and [store-accepting-loss](store-accepting-loss.md).

## Problem

At 21bc6881 one replica of any child confirmed a write, any other admitted a store, and some reads asked nobody. Safety was inferred from the absence of a
contradicting bookmark. A whole series of patches left nine ways to sign an ID twice or to answer from an old store. The simplest needed one disk restore, with
signers that keep no bookmarks. The gate was async code, so the simulator ran none of it.

## Options

| Option | Result |
|---|---|
| More rules for bookmarks | Children are poor voters. Devices may keep nothing, and with two children one outage stops even the recording of failures. |
| A timed lease | A machine that is restored with its clocks keeps the lease. |
| Epochs that a coordinator takes from a majority | Refuted by a model check: a coordinator that is cloned with its database never notices a change, and signs an ID twice. |
| Two of three witnesses | Refuted: one old disk admits an old store. |
| Raft's members as witnesses | A restore or clone of the cluster takes the evidence along. Three members would tolerate no outage. |
| **A hash chain in the store, whose head three of four witnesses hold** | Chosen. No epochs, leases or rejoin protocol. |

A model wrote the exhaustive checks that preceded the code. They covered one stream with five commits (268 million states), two streams (36 million), dependent writes,
a recovery and a change of witnesses (161 million each) and explicit messages with a clone (2.4 million), without a violation. Each of 29 removed safeguards gave one.

## Where the code departs from that model

| Model | Code | Why |
|---|---|---|
| A proposal is confirmed by a later reply only if one snapshot contains both | A witness keeps its recent links in memory, and says whether it has the proposal | With several coordinators a peer's proposal often arrives first, which would cost a linearizable read per commit. The witness has verified the same links. After its restart the read is the fallback. |
| Each snapshot stands alone | The coordinator keeps one chain that contains all snapshots, and asks only for newer links | Results arrive out of order. An older one could otherwise be compared with the confirmed checkpoint only through another read. |
| A reply must be in the snapshot, or below the base | Below any confirmed checkpoint that the chain contains, only sequence numbers count | Confirmed checkpoints form one history, and the witness would adopt that one anyway. |
| The base advances every minute | After 4,096 commits | An idle store writes nothing, and a proposal's size has a bound that no rate changes. |
| Streams keep the latest time of an ID | The coordinator sends it, and an answer waits until a quorum has it | The back ends stay ignorant of IDs. Expired IDs count too, so that a recovery's older horizon does not reopen them. |
| A witness is its key, does not start without its file, and a command changes the list | A witness is a random ID in its file, and coordinators change the list | A witness without its file is then just a new one, and no command must reach a running embedded store. Each coordinator installs a list once, so two configurations do not take turns. |
| A command adds the first link | The first coordinator does, if all witnesses answer and none knows the name | One path serves new stores, upgrades and all three back ends. |
| A recovery always closes IDs | Not if a quorum's replaced checkpoints are in the store | A migration between kinds of store loses nothing, and should not make clients change their IDs. |
| A command releases withheld results | `store.repeated_erasures` names the recovery | A running embedded store takes no command, and an older configuration withholds again. |

## Mistakes found while building

- A renamed store, or one of another deployment, met witnesses with an empty entry, so every snapshot was fresh. The settings now name their owner. A witness gets a checkpoint
  only if the store lists it, since it would otherwise adopt a foreign base.
- A change of witnesses began although the old list had no quorum. That was safe, but the store then needed both lists. A test of two lost witnesses showed it.
- We expected that a write's own proposal could serve as its ask. It cannot: equal commits have equal hashes, so a clone that repeats a commit reaches an old confirmed checkpoint.
  The ask stays, but it is sent with the first read of a batch, and not at all while another write's proposal is about to follow.

## Retired witnesses

A backup with its old configuration could be recovered through witnesses that had left the list, and then signed an ID again. A quorum of each list has voted for its successor,
so a witness now saves and returns the list of its checkpoint. Any quorum of the old list has such a voter that is not stale. A recovery takes the list with the highest version as its
voters, and is refused without a quorum of it. It checks again on the replies that fence, since a running copy may have changed the list meanwhile.

| Option | Result |
|---|---|
| The manual says to stop retired witnesses | No check. The simulator gives a wrong answer at seed 12. |
| The configured witnesses vote too if an unlisted one knows the store | Replaced. It saw nothing with the old configuration. |
| A witness keeps every list, and all vote | Not built. One list that is gone would force `--replace-witnesses` on every later recovery. |
| Lists are ordered by their checkpoints | Not built. An unconfirmed fork can have more commits than the confirmed change. |
| **Lists have a version: a branch and an index** | Chosen. An unfinished recovery keeps the version of the list that it fences, so it hides no later one from its repetition. |

**Cost.** With four witnesses a list has 85 bytes. A request has two, and a reply and a saved entry have one. The effect on the rate was not measured.

**Replaced witnesses.** Four of 1,600 seeds gave a wrong answer when the witnesses that `--replace-witnesses` had replaced kept running, and later served an older copy. The settings now hold the
witnesses' addresses, and the command fails while a replaced one answers. Fencing them instead was rejected: a drill with its own witnesses would stop production.

No fix exists for those that it cannot reach. The old store, its configuration and a quorum of its witnesses receive no message from the recovery, so their states are those of a run without it, in which they
must answer. The option exists to proceed without that quorum. Children cannot carry the news, since devices keep nothing. `unreachable_replaced_witnesses_refuse_the_original` is the expected failure.

## Bugs that this removes

| Test | Fault |
|---|---|
| `test_paused_replica_admits_old_store`, `test_lost_holder_admits_old_store` | The only holder of the evidence is down during a rollback. |
| `test_older_disk_admits_old_store`, for `devices_without_bookmarks_admit_old_store` | One disk restore. No child takes part any more, so the test restores a witness too. |
| `test_coordinator_restored_with_its_clocks_serves_old_store` | Lookups asked nobody. |
| `test_copy_runs_beside_original`, for `slow_link_misses_exchange` and `recovered_copy_runs_beside_original` | Two copies serve at once. |
| `test_recovered_store_serves_erased_signature`, for `recovered_store_serves_erased_signature` | A recovery reopened IDs and erased results. |
| `peer_withholds_last_record_of_crashed_writer`, `collection_never_asks_stale_replica_again` | Answers depended on children's bookmarks. |

The PostgreSQL cases are in [store-chain-postgres](store-chain-postgres.md).

## Cost

`21bc6881` (before) and `38d1138e` (after) ran alternately, three times each, on a virtual machine with 32 AMD EPYC threads, AVX2 and no other load.
The second commit has every change in between, including the [AES-GCM-SIV suite](record-nonces.md). No change was timed alone.
Each load ran for 10 s after a warm-up of 2 s, on a new cluster without faults. No run missed a session. Cells are medians, with ranges in parentheses.

| Load, sessions/s | Commit | p50, ms | p99, ms | CPU per session, ms | Steal time, % |
|---|---|---|---|---|---|
| Embedded, 4,000 | Before | 21 (17 to 27) | 37 (25 to 46) | 3.17 (2.90 to 3.36) | 4 (0 to 10) |
| | After | 21 (20 to 21) | 32 (31 to 34) | 3.23 (3.20 to 3.26) | 4 (3 to 4) |
| Replicated, 4,000 | Before | 41 (29 to 46) | 65 (42 to 76) | 4.19 (4.00 to 4.32) | 16 (8 to 19) |
| | After | 24 (24 to 25) | 39 (36 to 39) | 3.84 (3.82 to 3.87) | 6 (5 to 6) |
| Embedded, 2,000 as channel updates | Before | 37 (34 to 38) | 72 (64 to 87) | 6.59 (6.56 to 6.72) | 6 (5 to 7) |
| | After | 30 (29 to 32) | 58 (51 to 67) | 6.53 (6.43 to 6.60) | 3 (2 to 4) |
| Replicated, 2,000 as channel updates | Before | 144 (143 to 201) | 321 (318 to 367) | 10.30 (10.26 to 10.37) | 13 (13 to 15) |
| | After | 81 (63 to 86) | 226 (174 to 241) | 10.69 (10.58 to 10.72) | 7 (5 to 9) |

Median CPU changed by +2%, -9%, -1% and +4%, in the table's order. All witnesses together take 0.08 to 0.09 ms more per ordinary session, and 0.3 to 0.4 ms more
per session of a channel update. Coordinators take up to 0.18 ms less.

The lower latencies do not establish a gain. Steal time was mostly above the few percent at which a run should be discarded, and higher for `21bc6881`, for an unknown reason.
The only load without steal time, `21bc6881` with the embedded store, had a p50 of 17 ms, a p99 of 25 ms and 2.90 ms of CPU. The median of `38d1138e` takes 11% more CPU than that.

The runs are too short to show that a rate is sustained. Not measured: PostgreSQL, slow leaves, delayed links and held rates.

In a checkout of each commit:

```sh
cargo build --locked --release --package nestsig --features fault-injection
PYTHONPATH=benchmarks python3 - <<'EOF'
from cluster import start_cluster
from measurement import LARGE, REPLICATED, measure_load, print_roles

for rate, options in ((4000, ""), (2000, "--channel-updates --channels 5000")):
    for label, layout in (("embedded", ""), ("replicated", REPLICATED)):
        with start_cluster(LARGE, f"--allow-counterparty {layout}") as cluster:
            print_roles(measure_load(label, cluster, rate, options, duration_s=10))
EOF
```
