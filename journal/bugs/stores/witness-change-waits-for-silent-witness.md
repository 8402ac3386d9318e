# No store witness was admitted while another was down

**Found by** a model tester.

**Symptom** A witness that had lost its file did not rejoin, and a replacement stayed pending. After a restart, the coordinator no longer dialled the replaced witness, and served nothing.

**Cause** The next list was formed only when all configured witnesses answered. The stored addresses of a branch's first list were never dialled.

**Fix** A silent witness keeps the ID that the settings have for its address, and a change needs a quorum of both lists. A voter of the first list is dialled at its stored address unless its name is configured.

**Rejected** Dropping the silent witness from the list would lower the quorum behind the operator's back.

**Cost** None.

**Tests** `witness_is_replaced_while_another_one_is_silent`, `restarted_coordinator_dials_a_witness_whose_replacement_is_pending`, `test_lost_witness_file_waits_for_stopped_witness.py` and
`test_pending_witness_replacement_stops_restarted_coordinator.py`.
