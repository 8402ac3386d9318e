# An older disk lifted a group's or coordinator's revocations

**Found by** a model, by reading.

**Symptom** A node that restarted with its earlier configuration signed with a child, or for a parent or client, whose key it had revoked.

**Cause** The revocation existed only in that file.

**Fix** [Peers keep signed copies](../../revocations.md), and return them at the start of each link.

**Tests** `test_older_disk_lifts_revocation.py`, and `revocation` in `nestsig-tls` for replays, forgeries and stolen keys.
