# Moving a witness in two reloads lost its reservations

**Found by** a model tester (reserved nonces), in the [fix for a moved witness](moved-witness-loses-reservations.md).

**Scripts** witness_moved_in_two_steps_loses_reservations

**Symptom** One reload added a second entry for a running witness at its new address, and another removed the first. Every reservation answered `nonce_lost`.

**Cause** Each entry has its own incarnation, and removing the entry ends it.

**Fix** A configuration with two entries of one name and pin is refused, with the advice to edit the address. The second reload is then an ordinary move.
Not tried: keeping both incarnations under the remaining entry, which would leave two links and two series of metrics for one witness.

**Cost** A signer whose configuration already repeats a witness does not start until one entry is removed.

**Tests** The scenario.
