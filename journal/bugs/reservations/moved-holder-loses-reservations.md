# A moved holder loses its reservations

**Found by** a model, while fixing the related bug (area reserved nonces).

**Scripts** `moved_holder_loses_reservations`.

**Symptom** A holder moves to an unreachable address, and a replica that its parent has never reached takes the previous one. Queries
record its live reservations as `lost`, and their sessions answer `nonce_lost`.

**Cause** An unknown process at the issuer's address counts as its successor.

**Fix** A replica ID ends with an installation ID: a hash of the machine ID, the host name, the `listen` address and the configuration's path.
Two running processes cannot share all four, so a new process with the issuer's installation ID proves that the issuer is gone. Any other process at its
address proves nothing. Rejected: a random ID in a file, which a copied or restored directory repeats, and
[waiting for every link](swapped-replicas-lose-reservations.md), which hides each restart while a standby is down.

**Cost** While a standby is down, a restart leaves reservations `unknown` if one of the four has changed, or if the replica is a device or an
earlier release. Copies of a machine can share all four, so [two more were added](cloned-replica-loses-reservations.md).

**Tests** The scenario, and `restart_of_the_issuer_is_a_loss_while_its_sibling_is_down`.
