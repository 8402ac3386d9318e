# The simulator did not attribute an idle clone's late conflict to the clone

**Found by** the simulator, in seed 8991 of commit 686ee2d.

**Scripts** None. It has not been tried with real processes.

**Symptom** A reservation was lost 44 s after its holder had been cloned, and the checker found no cause.

**Cause** The clone resumed its incarnation at the witness. The original then signed once, and was stopped. The clone was an idle standby with an open link, so it
did not compare heads again. It issued reservations, and erased them when its first check probed the witness. `docs/protocol.md` states that a conflict erases all nonces, but the
table of lost reservations had no such row, and the checker accepted a copy only during the reservation's lifetime.

**Fix** The signer is unchanged. The checkers accept a loss at a process whose first conflict after a copy falls in the reservation's lifetime, and the table has the row.
These ways to conflict earlier were considered, and not built:

- The witness sends `Conflict` to an incarnation's other links when one extends it. An extension from a healthy signer's previous link can arrive after its `Resume`, so this would erase a healthy signer's reservations.
- The signer probes its witness before it issues a reservation. That adds a round trip, and a probe starts no failover, so a paused witness would block reservations.

Neither removes the loss: the other copy can extend the chain just after a reservation is confirmed.

**Cost** None.

**Tests** `idle_clone_loses_reservations_only_at_its_first_conflict`, and `earlier_clone_of_a_holder_excuses_no_loss_without_a_conflict` for the checker.
