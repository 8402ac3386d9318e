# A witness's restart hides a later freeze from a restored signer

**Found by** a model tester (area access).

**Scripts** `witness_restart_hides_later_freeze`.

**Symptom** A signer's memory and disk were saved, its witnesses restarted, and it was frozen. The restored copy signed.

**Cause** The original recorded the freeze under a new token. The copy took its own unknown token for an ordinary restart of the
witness.

**Fix** A signer that knows that it runs as another process freezes itself if a witness's first answer is that its settings chain
is unknown.

A restored machine has no such evidence. [Registers](snapshot-before-crash-lifts-freeze.md) have since replaced the chain, and cover it.

**Cost** A restored process with current files also freezes if a witness has restarted since the snapshot.

**Tests** The scenario, and `rollback::known_copy_freezes_itself_only_if_a_witness_restarted_before_it_answered_the_copy`.
