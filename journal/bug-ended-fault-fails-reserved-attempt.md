# A session fails for an ended partition although its reserved attempt is signed

**Found by** the simulator, in seed 2495.

**Scripts** None. It has not been tried with real processes.

**Symptom** A signer's replica is partitioned for 0.9 s, under three coordinators. 15 ms after its return, a session with a reserved nonce sends its attempt, and the
group above it returns the partial signature. The call still answers `failed` with that signer's `timeout`, and the reservation is spent. The manual says that it stays
if a holder is silent in the check.

**Cause** Not established. By reading: a run on another coordinator, whose check had ended in the verdict, read that the nonce was unclaimed and then recorded its failure.
Nothing orders that write with a claim in between, and it won against the signature.

**Fix** Open, and not attempted. If the cause is right, a run could record a check's verdict only after it has won the claim's key with a record that leaves the nonce usable.

**Tests** `ended_fault_of_a_holder_spends_no_reservation` in the simulator is expected to fail.
