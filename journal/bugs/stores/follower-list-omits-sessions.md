# A follower's list omitted answered sessions

**Found by** a model tester.

**Symptom** A list on a follower omitted up to 199 of 200 sessions that the leader had just answered, and had no page token.

**Cause** The listing relied on a linearizable read to make its scans current. The leader answered that read, and the scan read the follower's own disk.

**Fix** `RecordStore::scan_keys` is linearizable by contract. A member first reads the leader's last link, and waits until it has applied it. Maintenance keeps its local scan.

**Rejected** Passing the heads of the earlier read to the scan saves a round trip, but every caller must then remember them. Forwarding the scan needs a request that `ceed05a4` lacks.

**Cost** Each scan of a listing takes a round trip to the leader, and the follower's lag.

**Tests** `scan_on_each_member_has_the_latest_insertion`, `check_scan` of the conformance suite, and `test_follower_lists_without_recorded_session.py`.
