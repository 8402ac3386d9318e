# The approver's errors for destinations named the wrong cause

**Found by** a model tester.

**Symptom** A Bech32 address with a typo was called a legacy address. `zpub`, `addr()`, `rawtr()` and `sortedmulti_a()` got a parser's internal message.

**Cause** The libraries' errors were passed on.

**Fix** `addr()` is accepted. The others are refused by name, and the manual lists the supported forms. The error for a mistyped backup share is still open.

**Test** `test_approver_rejects_standard_descriptors`, `test_mistyped_input_names_wrong_cause`
