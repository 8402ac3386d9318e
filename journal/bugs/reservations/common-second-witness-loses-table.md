# A common second witness loses the table at one rollback

**Found by** a model tester.

**Symptom** All reservations are lost, if the replicas' files never passed `config check` together.

**Cause** Replicas do not compare their witnesses.

**Open** No fix was tried. Their status has no room for pins, so it needs a new request.

**Test** `test_common_second_witness_loses_table`, an expected failure
