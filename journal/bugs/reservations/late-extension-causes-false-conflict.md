# A delayed extension looked like a rollback

**Found by** a model tester (nonces).

**Scripts** late_extension_causes_false_conflict

**Symptom** After a reconnection to its witness, a signer reported a conflict and erased all nonces.

**Cause** The signer sends its pending extensions again, and a first copy from the old link could arrive in between.

**Fix** The witness keeps the first 1,024 heads after a Resume on a new link, and acknowledges an extension that leads to one of them. Like
a replayed acknowledgement, that releases only an identical batch on an identical history. Tried first: closing any link but the latest.
That let a clone disconnect its original, which the rollback tests showed.

**Cost** Up to 32 KiB for an incarnation that has reconnected.

**Tests** `extension_from_an_earlier_link_causes_no_conflict`. The rollback tests are unchanged.
