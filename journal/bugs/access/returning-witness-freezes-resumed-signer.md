# A returning witness freezes a resumed signer again

**Found by** a model tester (area access).

**Scripts** `returning_witness_freezes_resumed_signer`.

**Symptom** A signer was restored while one witness was paused. It froze itself, and its owner resumed it. When that witness
continued, the signer froze again.

**Cause** Each witness reported the same rollback separately.

**Fix** After a report, each witness's next answer only renews its chain, unless the signer runs as yet another process. Rejected:
dropping all records at once, which leaves requests in flight without an owner.

**Cost** A machine snapshot that is taken before such a witness returns is protected only by the others.

**Tests** The scenario, and `rollback::rollback_freezes_a_signer_once_unless_it_is_restored_again`.
