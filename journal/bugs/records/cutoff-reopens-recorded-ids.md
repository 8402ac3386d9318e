# A cutoff at the present lets an ID sign twice, and serves an erased result

**Found by** a model tester, operator.

**Symptom** A client's clock was ahead, so its UUIDv7 IDs are later than the present. After a loss, `store recover` demands `--cutoff-ms`, or takes the present with `--replace-witnesses`.
A lost ID of that client then signs another message. A result that it erased after the backup is served at once, without `repeated_erasures`. Neither the command nor its help says so.

**Cause** A closure is one time, and `is_withheld` in `durability/detector.rs` withholds only closed IDs. `begin_recovery` ignores the ID times in the copy itself, and a fixed cutoff ignores those of the witnesses.

**Fix** **Open.** Withhold every session that was recorded before the recovery, by its record's time instead of its ID. With `--replace-witnesses`, raise the cutoff to the latest ID time
in the copy, plus the time since that record. With `--cutoff-ms`, print which recorded times stay open, and say in the help that those IDs can sign again.

**Tests** `test_cutoff_reopens_recorded_ids` is expected to fail.
