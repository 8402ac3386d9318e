# A renamed coordinator got an empty store, and signed an ID again

**Found by** a model tester (a custodian's deployment from a manifest).

**Scripts** `renamed_coordinator_signs_id_again`.

**Symptom** After a change of `coordinator.name`, one session ID had two signatures. Another owner for the coordinator and its store witnesses had the
same effect.

**Cause** A coordinator created a store whenever its owner had no earlier replica of that name.

**Fix** Each owner compares the saved invitations with the new ones. Another name is refused before any key is created, and another audit key before
the bundle is issued or reviewed. No store is created beside an installed tree's invitation.

**Wrong guess** That every new audit key can be refused. A rebuilt coordinator has one too, so its request says that an existing directory has
replaced its key.

**Cost** A coordinator keeps its name as long as any of its trees remains.

**Tests** The scenario, and `manifest_ceremony::new_operator_gets_no_second_store`.
