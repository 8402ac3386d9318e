# A repeat of an ordinary session named a healthy, busy child

**Found by** a model tester (core).

**Scripts** `repeat_between_retries_names_busy_child`.

**Symptom** While a session backed off after a refusal, or waited for the store, 18 to 20 of 20 repeats named a healthy child that was 100 ms away as `late`.
Nothing was recorded. A regression of [naming a culprit for waiting repeats](waiting-repeat-names-no-culprit.md).

**Cause** For pooled nonces, any child with any unanswered request counted as stalled. [An earlier fix](repeat-behind-check-misses-culprit.md) had narrowed that only for reserved ones.

**Fix** Both kinds now need a verdict or a gap of half the repeat's time, unless the child's pool is empty. If no child has one, the repeat names
the child that failed an attempt of the running session. Rejected: sharing that culprit by a command, which expires during a long back-off.

**Cost** Each step in which a repeat expires takes one pass over the tasks. Not timed.

**Tests** The scenario.
