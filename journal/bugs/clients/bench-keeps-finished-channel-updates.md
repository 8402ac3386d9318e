# `bench --channel-updates` grows by 5.5 KB per session

**Found by** a model tester.

**Symptom** That is 45 GB in an hour.

**Cause** It keeps its finished updates.

**Open** No fix was tried.

**Test** `test_bench_keeps_finished_channel_updates`, an expected failure
