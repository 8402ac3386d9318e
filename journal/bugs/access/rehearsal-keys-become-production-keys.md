# A rehearsal's keys became those of production

**Found by** a model tester (a custodian's deployment from a manifest).

**Scripts** `rehearsal_keys_become_production_keys`.

**Symptom** Owners put the real hosts into a rehearsal's manifest, and the tree kept its key, whose secrets had all been on one machine.

**Cause** A new replica copied the key of any earlier directory of that name.

**Fix** `ceremony.json` records a rehearsal, and a manifest without `test_cluster` refuses such a directory before it creates anything. One of
ceed05a4 is recognized by `test_cluster` and a loopback address in its installed configuration. The command says when it copies a key.

**Rejected** Creating new keys beside the old ones, which would keep the rehearsal's CA and invitations.

**Cost** None.

**Tests** The scenario.
