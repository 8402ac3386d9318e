# An early start-up time excused an older copy

**Found by** a model tester (the stores' fixes).

**Scripts** `corrected_clock_accepts_older_store`.

**Symptom** After a start with the clock behind, an older copy of a store that 972cbe9 had used was accepted.

**Cause** The fix for clock jumps kept all of that process's positions below the horizon, where they passed as swept.

**Fix** The clock of positions advances to the store's retention clock. It still never passes the system time, so that must be corrected.

**Cost** One read per generation.

**Tests** The script's scenario.
