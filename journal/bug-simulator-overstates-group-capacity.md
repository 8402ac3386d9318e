# The simulator overstates the capacity of a group with one core

**Found by** the simulator's overload phase, in seed 1731. It is an error of the simulator's model, not of the product.

**Scripts** None.

**Symptom** At half of a group's nominal 389 sessions/s, without a fault, 68 calls answer `overloaded`.

**Cause** A job's cost is known only from the records that it leads to, so `capacity.rs` keeps its core taken for the longest time until those are sent.
With that seed's delays this is 7.5 ms, against a nominal 2.6 ms per session. The group finished 35 jobs in 260 ms, about two per attempt, so it was overloaded.

**Fix** Open, and not attempted, since it changes every test with a capacity limit. The core could be freed in the step that takes the job's result.

**Tests** `group_with_one_core_has_its_nominal_capacity` is expected to fail.
