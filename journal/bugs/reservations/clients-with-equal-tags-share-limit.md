# Clients with equal tags shared one limit

**Found by** a model, which reproduced an earlier suspicion while the related bugs were fixed (area claims).

**Scripts** `clients_with_equal_tags_share_limit`.

**Symptom** One of two clients reserves until it is refused. The other then gets `quota_exceeded` for its first reservation.

**Cause** Signers know a client by 15 bits of a keyed hash of its name, so about one pair of names in 32,768 counts as one client.

**Fix** The coordinator [gives colliding clients different tags](clients-share-a-tag.md).

**Tests** `tests/scenarios/reservations/test_clients_with_equal_tags_share_limit.py`.
