# The approver read no signal during a reload

**Found by** a model tester.

**Symptom** With `derivation_count = 1000000`, a reload took 72 s, and delayed SIGTERM and a lowered limit.

**Cause** The signal loop awaited the load, and each load derived every address again.

**Fix** A thread loads the rules, and keeps the scripts of unchanged descriptors. A new descriptor still takes its time.

**Test** `test_approver_reload_blocks_sigterm`
