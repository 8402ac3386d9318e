# Replicated nonces

## Problem

At `21bc6881`, on `custody.toml` with two replicas of each node, a clean restart of one signer replica or of one witness lost 20,000 of 20,000 reservations.
A pause of either stopped every channel's next update. [Fetches](fetch.md) removed that for groups. A signer's secret nonce still lived in one process.

## Options

Two replicas cannot do it. If each signs while the other is silent, only the witness separates them, and a dishonest one leaks the key. If neither does, one pause stops signing.
Every leak below also needs a parent that sends two requests. *The usual* is a replica that is rolled back or cloned while its own witness is dishonest or rolled back.

| Option | Survives | The key leaks with | Round trips to reserve, to sign |
|---|---|---|---|
| Hand the nonces over at a clean stop | Planned restarts only | The usual | 0, 1 |
| Primary and backup, fenced at a witness | One failure, without hedges | A dishonest witness and a partition | 1, 2 |
| Random nonces in a replicated log | One failure; a slow leader needs an election | One rolled-back replica, unless votes are witnessed | 3, 3 |
| A shared seed, with bindings at two of three witnesses | One failure | One dishonest or rolled-back witness | 1, 1 |
| Derived nonces with a durable ledger | Everything, also a power loss | One restored or failed-over ledger | 0, 1 with a sync |
| Two replicas that must both agree | Restarts, but stops meanwhile | A second process of each replica | 3, 3 |
| **Derived nonces, with bindings at two of three replicas** | One failure, with hedges | The usual | 3, 2 |

The first four also send secrets over links. Deriving the nonce from the message needs no state, but a channel publishes its nonce before it knows the message.
Moving an incarnation to another witness is unsafe: a clone looks the same as a replica whose witness has restarted. The replica joins again instead.

## The model, before the code

A breadth-first check of one slot, with a parent that sends conflicting requests anywhere and a network that delivers any old frame, found no reuse with any two of
a restart, a duplicate, a clone and a witness's restart (2,215,371 states), nor with three dishonest witnesses and three duplicates at two indexes (4,826,427).
Removing any of 15 safeguards gave a violation. A first draft let a joining replica create a table beside an older one, and no common table formed; hence a table that neither peer names is dropped.
Binding the message instead of the session values leaks, since another cosigner nonce changes the partial signature.

A second model reader then found six readings of the specification that reuse a nonce. The code answers each:

| Reading | What the code does |
|---|---|
| A batch's digest is fixed before binding, so two copies that erase different signatures look alike. | Derived signatures are in no batch. The witness acknowledges the *entries*, and a signature waits for a checkpoint that lists its binding. |
| Signatures go to the active witness, and frames to the first. | Both wait for the member's one incarnation. |
| A partial join outlasts a change of members. | It is discarded. |
| A frame of changes spans slots that it does not list, or a small quota drops a slot. | Its range is empty, and the slot count is a constant. |
| A cached nonce signs in a new table. | The nonce's name hashes the table's ID and 16 unique bytes, and is compared when binding. |
| A member's ID repeats. | Each start draws new bytes and a higher counter. |

All writes are merges, so no code path can move an entry backwards. [Testing the table](testing-the-table.md) has the tests of the real code.

## Where the code departs from the model's specification

| Specification | Code | Reason |
|---|---|---|
| An outranked replica with a table stays out until it restarts. | It starts a new member. | Frames go only to the dialed address, so a replaced process hears nothing more and cannot compete. A restored replica would otherwise have needed an operator. |
| Every new member registers at its witness again. | It continues the chain. | Ending the incarnation would drop the pooled nonces at each start. Stale nonces are stopped by their names. |
| Trees with several parents get local nonces. | The entry names its parent. | Each replica files it under that parent, with the existing checks. |
| A Release closes nothing, and old bindings are evicted. | A Release closes, and nothing is evicted. | Parents release only what they abandon, and [reconciliation](quota-reconciliation.md) ends the rest. |
| Entries have 93 bytes. | They carry the label too. | Any replica must be able to list them. |
| Secret nonces are cached. | Only the public nonce is. | The secret is one hash away, and needs no locked memory. |

A proposal may only bind. Letting it open entries would save a round trip per reservation, and is safe, since merges only add. But a rolled-back replica could then
close live entries by reopening their slots, before its witness stops it.

Each replica gives every entry a nonce ID at once, so quotas, cancellations and listings need no second implementation. A replica omits a responsive peer's entries
from a page, or every reconciliation would carry each entry three times.

A replica that loses its witness refuses reservations for 1 s before it issues local ones. Otherwise the requests in transit would get nonces that a later restart loses.
That was [not enough when a site returns](operating-replicated-signers.md#a-returning-site-issued-local-nonces).

A wrong guess: the first version had no clock, since safety needs none, and took a counter one above the highest known. A model reader showed that counters then restart with
all three replicas, so one older snapshot outranks the other two and loses the table. Counters now start at the Unix time.

A conflict at *any* of a replica's witnesses drops its table. A second model reader showed the price: one rolled-back witness that two replicas have used loses 20 of 20 reservations.
Sparing the table would be safe within the assumptions. But a replica cannot tell that from its own restore together with its first witness, where the conflict is the only evidence
and the key is at stake. So the table is dropped, and replicas have [no common witness](bugs/reservations/table-needs-its-witnesses.md).

## What the simulator found

- The first version pinged each peer every 100 ms. The simulator requires an idle cluster to do nothing, so status is now pushed, and pings only accompany frames.
- Seed 118 with `--tables`: a restored replica got a reservation request again, opened a second entry under the same attempt ID, and a fetch returned the wrong one. It now refuses.
- Seeds 274 and 379: in a cluster's first milliseconds all three replicas refused a reservation, since none had joined. It now waits unless a peer says that it has the table.
- At `c6eabbb3`, 150 seeds pass with tables, and 300 further ones without.
