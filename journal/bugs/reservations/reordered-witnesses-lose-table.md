# The table stayed at a former first witness

**Found by** a model tester.

**Scripts** reordered_witnesses_lose_table

**Symptom** After reloads that gave each replica another first witness, a restart of the former ones lost 50 of 50 reservations.

**Cause** A member keeps the incarnation at which it has started, and a reload changed only where the next one would start. Nothing showed that, and `cordon` compared the configured pins.

**Fix** The replica drops its table and joins again through its first witness, as after a restart of that witness. It does so only while both peers are uncordoned members that reach each other, and is unready until then. An intent in the status and a ping exclude two replicas from doing so at once.

**Rejected** Moving a member to another chain, which changes the core and its argument. Refusing the reload, which leaves a restart of each replica with the same copy of the table.

**Cost** Such a reload copies the table once, changes the nonce epoch, and counts in `nestsig_signer_table_drops_total`. A reload that deletes the witness in use still drops the table at once. `cordon` still compares the configured pins, which differ from those in use only while a replica is unready.

**Tests** The scenario, `simultaneous_reloads_move_the_table_to_the_new_first_witnesses` and `table_keeps_its_former_witness_while_a_peer_is_out_or_may_stop`.
