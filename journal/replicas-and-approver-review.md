# A review of shared reservations, the store's rejoin, the update path and the approver

A model reader that wrote none of this code read it, and then tested it. For the table of bindings this was the second review, after [the first](testing-the-table.md).
All runs used debug builds on a machine with a load average of 70 to 90, so they say nothing about speed. The recorders are not in the repository.

## Findings

| Finding | Found by | Result |
|---|---|---|
| One old disk could stop all three store members for good. A paused member also accepted entries that differed from its applied ones. | Reading, then a script | [Fixed](bugs/stores/returning-member-stops-rejoined-majority.md) |
| After that rejoin, a resumed member can make the witnesses refuse an idle store. | The same script | Open, with an expected failure |
| The approver trusted a txid that a `scriptSig` can change. | Reading | [Fixed](bugs/clients/approver-trusts-malleable-txid.md) |
| One parent could block another's cancellation. | Reading | [Fixed](bugs/reservations/parent-blocks-cancellation.md) |
| One rollback of a witness that is one replica's first and another's second lost 20 of 20 reservations, after a failover to it. | Reading, then a script | [Fixed](bugs/reservations/table-needs-its-witnesses.md) by refusing that layout |
| No replica rejoins during a freeze, so two restarts lost 10 of 10 reservations. `/ready` named a wrong cause. | Reading, then a script | The text is fixed, and the manual has the limit. |

No random run found any of them. Each needs a commit, an input or a request that the workloads do not generate.

## Promises checked

Twelve threads sent channel updates over HTTP to two trees of four signers, with concurrent repeats, releases, erasures and wrong counterparty parts. Except in the first row, they also sent ordinary sessions and conflicts.
Every complete signature was verified, and every session was read back at the end.

| Promise | Violations |
|---|---|
| An ID has one answer on every coordinator, and no recorded one becomes `not_found`. | None |
| An erased result is never returned. | None |
| A public nonce appears in one reservation and one session. A final state never changes. | None |
| With three signer replicas, no reservation is lost and no session fails. | None |
| No process ends by itself, and no reservation or request is left at the end. | None |

| Subject | Faults | Count | Calls |
|---|---|---|---|
| The table, before it was merged | One at a time: kills, restarts, pauses, cordons, held, refused and reset links, also between replicas, and corrupt or slow nodes | 135 | 109,300 |
| Hedges of reserved sessions, and the update path | The same without corruption, while signers held or delayed 5% of their requests. One run counted 814 requests to substitutes. | 220 | 197,549 |
| The same | Up to three at once: a coordinator, a group, and a signer or witness | 261 | 122,671 |
| The store's rejoin | One member is killed or paused. One or both others restart, one with a current, old or empty disk, often with a store witness down. | 45 | 379,963 |

An earlier run of 12 rejoins ended when two old disks lost a witnessed commit, and the witnesses refused the store, as they must.
Of 23 rejoins with current disks, 22 served again without the third member after 2.4 to 5.5 s. In the other, all three had stopped at once, and the store waited for the third, as the manual allows.
Every disk that was empty or over 0.5 s old waited.

The [fault harness](fault-harness.md) ran 19,755 sessions of updates with shared reservations, 20 s of retention and 137 faults. It reported no violation, but 880 starved answers, so that run says nothing about deadlines.

In the simulator, 132 seeds each had eight successive faults of a signer replica, witness or group, including rollbacks and clones, while clients reserved and signed. None lost a reservation, or held a local one after a fault.
Eleven more seeds ended with reservations left. In the seven that were traced, the test had frozen a replica, and had not released the reservations of the refused sessions.

### The approver

A wallet client lied about outputs, amounts, the key, the sighash type and the message, or sent no `policy_data`. Three replicas with held requests shared one approver, and it or a replica was killed 71 times.
All 9,354 lies were refused. The signed total, `status` and the audit log agreed to the satoshi in both runs, and the second stopped at 299,900 of 300,000 sat.
In its own process, the approver decided 15,032 mutated PSBTs, summaries and descriptions without a panic. Channel rules were otherwise only read.

## Not tried

- Release builds, rates above a few hundred sessions per second, PostgreSQL, five store members, and a membership change during a rejoin.
- Power loss. Kills keep the page cache.
- Nonce reuse on real processes beyond what clients see. The fault harness's captures, and [the first review](testing-the-table.md), cover that.
- Mixed releases, devices, and `session list`.
- A parent that knows another's attempt ID, and cancels it at a shared group's replica that has no entry. By reading, that replica forwards the Cancel.
