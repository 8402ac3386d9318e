# One invalid request told a group from a signer

**Found by** a model tester.

**Scripts** invalid_request_reveals_group

**Symptom** After a Sign with a wrong digest, a replicated signer signed the valid request, and a replicated group failed it.

**Cause** The group discarded the reservation, whereas a signer keeps a shared one.

**Fix** A group that announces replication keeps it too, and undoes the binding. Its children have not seen the request.

**Rejected** Discarding it at both, which lets one replica end what three hold.

**Cost** None. A query with a timeout of 0 still tells them apart.

**Tests** The scenario.
