# A cascading standby becomes a second primary

**Found by** a model, while fixing `known_2_later_standby_is_second_primary` (area records).

**Scripts** `cascading_standby_is_second_primary`.

**Symptom** A standby of the synchronous standby is promoted without fencing, and one coordinator's route follows it. All 10 IDs
get two signatures, for different messages. One run with a direct standby that was promoted right after its attachment gave the
same.

**Cause** The primary lists only its direct standbys, which the store checks every 10 s. It therefore records that a promotion is
safe.

**Fix** Open. The recorded timeline covers only standbys that a check has seen. An ordinary role cannot learn which standby a
promoted server was.

**Tests** `tests/scenarios/records/test_cascading_standby_is_second_primary.py` is expected to fail.
