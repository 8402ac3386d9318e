# One record told a parent that its child was a group

**Found by** a model tester, reading the code. A model found the other records.

**Scripts** None. The simulator's checker shows it.

**Symptom** These records distinguished the kinds, against promise 5.

| Record | A group sent it | A signer sent it |
|---|---|---|
| A `stale` notice with a new epoch | When a node below it restarted | Only after losing all its older links |
| A `stale` notice on a recent link | When it passed over a replica | Never: its nonces expire after 10 minutes |
| A failure of a Check without a request | For a holder that does not answer | Never |
| Two different reports of losses under one attempt ID | When two nodes below it had lost parts | Never |

**Cause** The two roles shared the code that sends these records, but each chose their flags. The checker compared only sizes.

**Fix** A node no longer chooses a notice's kind: every withdrawal is `lost`, and only an expiry is `stale`. A parent hedges after either, as it
did after `stale`. Both kinds answer a Check without a request only with a state or a loss.
A signer spreads its losses over several reports, without a bound on their number. Sealing each separately was rejected, because a restart
can lose every reservation.

**Cost** A `lost` notice now causes a hedge of the attempts in flight at its sender. A parent of `8f30687` hedges later when an upgraded group changes a replica.
A restart costs about five sealed reports per level and second instead of one. How often each record occurs still differs, as `docs/security.md` says.

**Tests** `checkers::stale_notice_of_a_group_violates_promise_5`, the comparison of record shapes in `seeds.rs`,
`check_without_a_request_gets_no_failure` and `losses_under_one_attempt_id_get_several_reports_as_at_a_group`.
