# Round trips to the store

Through a follower, an insertion or a linearizable read took two round trips: one to the leader, and one for its
quorum. At depth 4 that gave seven without the witness, against a target of 7.5 that includes all processing.

| Option | Why not, or why |
|---|---|
| Clients prefer the leader | One coordinator would carry all sessions. |
| Lease reads | They depend on clocks. |
| The follower counts itself and the leader as the quorum | Chosen. It needs at most three voters, and the leader's outcome still arrives if the follower's disk is slow. |
| Signing starts before the lookup returns | It saves a round trip only with PostgreSQL, and a repeated or conflicting ID would reach the signers. |

In the simulation, the median of both calls is below 1.3 round trips through each of three members. A PostgreSQL read
is pipelined with its settings check and barrier, which saves two round trips with a standby, and the horizon is read
with the keys, which saves one.

`benchmarks/run.py round-trips --rate 500 --duration-s 4 --repeat-count 2` gave 8.2, 10.1 and 8.7, then 8.1, 7.8 and
8.1 round trips through the three coordinators. The 32 cores had a load average of 50 from other work, so that
run does not show whether the target is met. Six of those round trips are the network's.

A session with a reserved nonce still reads the session and then the reservation. The two reads could share a round trip.
