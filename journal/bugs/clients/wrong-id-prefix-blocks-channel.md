# One start with a wrong `id_prefix` blocked a channel for good

**Found by** a model tester.

**Symptom** Afterwards, `reestablish`, `revoke` and `remove_channel` raised `unauthorized` with the right settings too.

**Cause** The refused ID was stored, and its erasure was refused as well. Another client's IDs had the same effect.

**Fix** An unauthorized ID without the present prefix counts as expired, unless it is a commitment's. A channel stores its client's name, and refuses the calls
of another before they change anything.

**Rejected** Refusing other settings in `recover` would also prevent a force close.

**Cost** A channel of ceed05a4 learns its client only at its next erased commitment.

**Tests** `test_wrong_id_prefix_blocks_channel_for_good`
