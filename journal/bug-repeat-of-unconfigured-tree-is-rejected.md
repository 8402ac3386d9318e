# A repeat for a removed tree is rejected

**Found by** a model tester (operator).

**Scripts** `repeat_of_unconfigured_tree_is_rejected`.

**Symptom** After its tree is removed from `[trees]`, the repeat of a signed session answers `invalid_request`, while its lookup
returns the signature.

**Cause** The coordinator resolves the tree before it reads the record.

**Fix** Open. Reading the record first is not enough: it does not hold the tree's key, so the repeat's channel cannot be verified.
No other fix was found.

**Tests** `tests/scenarios/records/test_repeat_of_unconfigured_tree_is_rejected.py` is expected to fail.
